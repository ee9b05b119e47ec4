# A detach that has failed on a stalled disk takes effect at the next start

A tester (a model) found it. `test/bugs/storage/failed_detach_takes_effect_at_restart.py` shows it.

- **Showed:** the second sync stalled, the call failed, and after SIGTERM the next process deleted the VM.
- **Cause:** the frame was in the page cache of both files, and was reverted only after the stall.
- **Fix:** the timeout writes a revocation mark to the first file, beside the stalled write. The error says that the outcome is unknown, because that mark may not reach the disk either. See [the rules for disks](../disk-rules.md).
- **Tests:** the script, and `TestFailedCommitChangesNothing`.
