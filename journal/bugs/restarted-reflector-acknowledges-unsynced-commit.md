# A restarted reflector acknowledges a commit that was never synced

A tester (a model) found it. `test/bugs/storage/restarted_reflector_acknowledges_unsynced_commit.py` shows it.

- **Showed:** with every sync failing, a pending VM became `durable` after a restart, and a power loss lost it.
- **Cause:** the start read the failed commit from the page cache, and every restored record counted as stored.
- **Fix:** nothing counts as stored until the new process has committed once, which rewrites the log that it has read. See [the rules for disks](../disk-rules.md).
- **Tests:** the script, and `TestRestoredRecordIsAcknowledgedOnlyAfterACommit`.
