# A running reflector never prints the remedy of a read error

Found by an independent tester (a model). `test/bugs/operator/read_error_omits_remedy.py` shows it.

- **Promise:** C24, and the remedy of [this open bug](unreadable-log-stops-acknowledgements.md).
- **Trigger:** each read and sync of the write-ahead log of a running reflector fails with EIO.
- **Expected:** acknowledgements resume, or the log or status says to move the store away.
- **Got:** neither within 15 s. The log has only the first write error.
- **Runs:** 2 of 2 fail. `--control`, in which only syncs fail, passes.
- **Cause, from the code:** `ensureOpen` (internal/sys/store/store.go) adds the remedy when it reopens the store, after a commit has failed. `HandleCommit` (internal/reflector/durability.go) logs only the first failure.
- **Earlier builds, 1 run each:** 9b0f4c1 and 0e3c786 pass, since they rewrite the store.

## Fix

The store logs the remedy itself, at the first such failure in a row. Test: the script.
