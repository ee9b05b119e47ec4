# A late mount makes a reflector discard its store

**Promise:** B4, R3, C22. **Found** by a tester (a model), on real processes.

**Trigger:** every node restarts, and the file systems of all reflectors are mounted after their start. The VM's rack stays down.

**How it showed:** Each reflector replaces its intact store by its empty table. The network and the durable address are gone, also after a restart. By the code, the store remains in `corrupt/` until the next replacement.

**Cause:** `Store.checkLastCommit` takes any other history for a lost store, also one that precedes the process and was never read. Unlike a rack process, a reflector records no mount point.

0.4 passes the script, so this is a regression.

**Fix:** a process numbers its commits from the wall clock. A database that is later than the one that it has read, and not its own, is left alone: commits fail, and the error asks for a restart.

**Tests:** `storage/late_mount_discards_reflector_store`, `TestStoreOfLateMountIsNotReplaced`.
