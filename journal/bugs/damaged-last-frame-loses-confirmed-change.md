# One wrong byte in the last frame of `vms-2.log` loses a confirmed change

A tester (a model) found it. `test/bugs/storage/damaged_last_frame_loses_confirmed_change.py` shows it.

- **Showed:** after an orderly restart a detached VM was back.
- **Cause:** a damaged last frame of the second file looked like one that had never been committed.
- **Fix:** only the second file's end mark says that. See [the rules for disks](../disk-rules.md).
- **Tests:** the script, and `TestStoreKeepsWhatItHasConfirmed`.
