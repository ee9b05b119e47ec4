# A return to a repaired `data_dir` uses its outdated store

A tester (a model) found it. `test/bugs/storage/vm_store_returns_to_outdated_copy.py` shows it.

- **Showed:** the move off a read-only disk exited 2 once, and the move back lost the changes between.
- **Cause:** the move required the deletion of the old copy, and a start ignored the location files if its directory had a store.
- **Fix:** a store has an ID, and its generation continues across a move. A start takes the latest copy, and refuses an outdated one whose successor is missing. See [the rules for disks](../disk-rules.md).
- **Tests:** the script, and `TestOutdatedCopyIsNeverUsed`.
