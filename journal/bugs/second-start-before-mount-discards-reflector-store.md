# A second start before a late mount makes a reflector discard its store

**Promise:** B4, R3, C22. **Found** by a tester (a model), on real processes.

**Trigger:** every node starts before the file systems of the reflectors are mounted, and is restarted once before the mount. The VM's rack stays down.

**How it showed:** each reflector replaces its intact store by its empty table. The network and the durable address are gone, also after a restart. By the code, the store remains in `corrupt/` until the next replacement.

**Cause:** `Store.openForCommits` keeps only a database whose commit number exceeds `restoredNumber`. Since [the first fix](late-mount-discards-reflector-store.md) those numbers follow the wall clock, so the empty store of the first start outranks the real one.

0.4 passes the script, so this is a regression. Not fixed.

**Test:** `test/bugs/storage/second_start_before_mount_discards_reflector_store.py`.
