# An abandoned VM store in a default `data_dir` replaces the current one

Found by a tester (a model). It needs a handwritten file without `data_dir`; a rendered one has that key.

**Promise:** S1, H13, H20, H21, and the rules of `docs/configuration.md` for a retired and for a mistyped rack ID.

**How it showed:**

- The only rack of a process, 3, is replaced by rack 4 at a start. Later a reload adds a new rack 3. The next restart drops the VMs of rack 4, and the former tenant's guest answers 10 of 10 pings of the VNI's next tenant.
- A process starts with its only ID mistyped, and a reload corrects that. No VM returns. The next restart drops each VM that was attached since, and lists a deleted one as `superseded`.

**Cause:** the default is named after the lowest rack ID. `readPreviousStore` does not move a store that has only other racks, so that start creates a second store, and [no record becomes dormant](../dormant-racks.md).
When the first ID is the lowest again, `selectContents` opens the first store, although the location files name the second.

0.4 fails both scripts too.

**Fix:** a default store that the location files name follows its process, whatever its racks, so the rules for an omitted or retired rack apply. A store that 0.4 has abandoned yields to the one that those files name.
A start without a rack that has VMs now fails, so the first script declares the retirement, and the second corrects the file by a start if the process has refused it. Their checks are unchanged.
`TestStoreFollowsEachSingleEdit` and `TestAbandonedDefaultStoreIsNotOpened` show it too.

**Tests:** `test/bugs/storage/readded_rack_opens_abandoned_default_store.py`, `test/bugs/storage/corrected_rack_id_splits_default_store.py`.
