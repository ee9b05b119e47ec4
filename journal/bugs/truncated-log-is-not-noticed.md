# A reflector whose log is truncated goes on acknowledging

A tester (a model) found it. `test/bugs/storage/truncated_log_is_not_noticed.py` shows it.

- **Showed:** it stayed settled, although no start could read its store.
- **Cause:** the check after a commit compared only the names of the files.
- **Fix:** it also reads the end of the previous commit. Once a second the store verifies the checksum of each open log, and the size and modification time of each other file. See [the rules for disks](../disk-rules.md).
- **Tests:** the script, and `TestTruncatedLogFailsTheNextCommit` and `TestStoreKeepsWhatItHasReported`.
