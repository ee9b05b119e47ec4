# A start with a rack that reuses a retired ID revives deleted VMs

**Promise:** C21, O8. **Found** by a tester (a model), on real processes.

**Trigger:** that of [the first bug](readded-rack-revives-deleted-vm.md), but the process gets the new rack by a start with its installed file, in the order of "Add replacements" in `docs/incidents.md`.

**How it showed:** the deleted VM is in the new rack and live on both reflectors. The rack announces it, so it does not time out.

**Cause:** `omitDormantRecords` keeps the records of a retired rack without a limit, and only a reload deletes them. `docs/configuration.md` says that a start restores them, but the procedure allows the reuse of an ID without a warning.

0.4 passes the script, so this is a regression.

**Fix:** only the correction of a mistyped ID restores the records; see [the decision](../dormant-racks.md). `TestReusedRackIDRestoresNoVM` shows it too.

**Test:** `test/bugs/storage/start_with_readded_rack_revives_deleted_vm.py`.
