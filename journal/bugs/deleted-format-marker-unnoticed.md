# A deleted store file is not found, and the next start loses every commit

**Promise:** C24, C22, C18.

**Trigger:** `format-2/marker.format-version.*` is deleted under a reflector that has restarted at least once. Later the nodes are killed.

**Expected:** a rewrite within 1 s, and no acknowledgement before its end.

**Got:** the reflector stays settled with `store_rewrites` 0, and keeps acknowledging. The next start moves the store to `corrupt/`. All addresses are lost, also the one acknowledged 3 s after the deletion.

**Runs:** 4 of 4. Control (`marker.manifest.*` is deleted): 0 of 3.

**Cause:** `addExisting` (internal/sys/store/files.go:45) tracks only `.sst` files and `FABRIC`, because "opening a database creates its other files anew". Pebble creates the format marker only once.

**Fix:** track every existing file; `Remove` and `Rename` already untrack those that Pebble deletes.

**Same mistake:** the deletion of `data_dir/LOCK` is not found either: it is not created again. That lost nothing.

## Fix

The store now tracks every file that exists when it is opened, instead of a list of kinds. It costs nothing. `data_dir/LOCK` is still not watched: Pebble's own lock keeps a second process out of the database.

Found by an independent tester (a model). `test/bugs/operator/deleted-format-marker-unnoticed.py` shows it.
