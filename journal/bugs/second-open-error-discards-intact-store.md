# An I/O error late in a reflector's start sets its intact store aside

Found by an independent tester (a model). `test/bugs/operator/second_open_error_discards_intact_store.py` shows it.

- **Promise:** C18, C22, and docs/configuration.md: an I/O error at the start changes nothing.
- **Trigger:** opening `COMMIT` fails with EIO after the start has read the store. The reflector gets SIGTERM while the errors last, and starts again without them. No other node has the addresses.
- **Expected:** 10 acknowledged addresses.
- **Got:** the reflector serves with 0.
- **Runs:** 2 of 2 fail. `--control`, without errors, passes.
- **Cause, from the code:** `classifyOpenError` (internal/sys/store/database.go) still takes EIO for `ErrCorrupt`, and only `Load` makes [the exception](read-error-discards-intact-store.md). `ensureOpen` opens the store again for commits, and `writeBatch` moves it to `corrupt/` before the rewrite has succeeded.
- **Earlier builds, 1 run each:** 0e3c786 fails too.

Errors in reads of the log, the manifest, `FABRIC` or the directory also start that rewrite. If it succeeds, nothing is lost.

## Fix

`classifyOpenError` takes EIO for an error of the environment, at the start, at each reopening and in a backup. Tests: the script, `TestReadErrorAfterLoadKeepsStore`.

**Cost:** a lasting read error no longer starts a rewrite. The reflector reports `disk_failing`, as for a failed write, until the operator moves the store away.
