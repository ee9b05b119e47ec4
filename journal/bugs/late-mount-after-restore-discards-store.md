# A restore before a late mount discards the reflector's store

Found by a tester (a model).

**Promise:** B4, R3, C22. `docs/configuration.md` says that a disk with changes that the reflector has never read is left unchanged.

**How it showed:** after a power failure one reflector's disk is lost, and the other's is not mounted. The operator restores the last backup on the latter. After the mount it moves the intact store to `corrupt/`, and writes the backup's table. A network and a durable VM from after the backup are gone.

**Cause:** a backup has no [`HISTORY`](second-start-before-mount-discards-reflector-store.md), and keeps the commit number of the reflector that made it. If that one had started later, the number exceeds every one of the disk, which `Store.openForCommits` thus takes for an earlier state.

0.4 passes the script, so this is a regression.

**Fix:** in a restored backup, every number below its own is a gap. I first did that for any store without a valid `HISTORY`. The model test refused it: after a damaged file, a disk that returned in an earlier state was never rewritten. `TestStoreOfLateMountIsNotReplaced` shows it too.

**Test:** `test/bugs/storage/late_mount_after_restore_discards_store.py`.
