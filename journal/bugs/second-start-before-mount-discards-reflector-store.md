# A second start before a late mount makes a reflector discard its store

**Promise:** B4, R3, C22. **Found** by a tester (a model), on real processes.

**Trigger:** every node starts before the file systems of the reflectors are mounted, and is restarted once before the mount. The VM's rack stays down.

**How it showed:** each reflector replaces its intact store by its empty table. The network and the durable address are gone, also after a restart. By the code, the store remains in `corrupt/` until the next replacement.

**Cause:** `Store.openForCommits` keeps only a database whose commit number exceeds `restoredNumber`. Since [the first fix](late-mount-discards-reflector-store.md) those numbers follow the wall clock, so the empty store of the first start outranks the real one.

0.4 passes the script, so this is a regression.

**Fix:** each start leaves a gap between the commit number that it has restored and its first own one. The sidecar file `HISTORY` now keeps those gaps across restarts and rewrites.
A database that ends in any gap has commits that the table never included, and is left alone. It costs one more file replacement each time the database is opened.
Beyond 256 gaps the oldest are merged, which only refuses more. If the file is damaged, only the gap of the running process is known.

Rejected by reasoning: a store ID, because the store that a repair has left below the mount point has the ID of the disk's;
and refusing every database from before this start, because a disk that returns with an earlier state would then never be rewritten from memory.

**Tests:** `test/bugs/storage/second_start_before_mount_discards_reflector_store.py`, `TestStoreOfLateMountIsNotReplaced`, `TestHistoryKeepsGapsBeyondItsLimit`.
