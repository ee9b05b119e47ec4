# A restart with a stalled configuration disk disconnects every guest

Found by an independent tester (a model). `test/bugs/lifecycle/restart_waits_for_stalled_copy.py` shows it.

- **Promise:** H12.
- **Trigger:** The disk of `FILE.vms` is frozen, but not that of the admin socket. None of the 20 `vms` has changed. `/v1/restart` is called.
- **Got:** The call succeeds. 6 s later an attached guest answers 0 of 10 pings.
- **Runs:** 3 of 3 fail. `--control` passes.
- **Cause, from the code:** `close` (internal/daemon/vmfiles.go) writes the copy of `configured.stays` after the loop has stopped, without a timeout. The copy differs only by the [map order](full-disk-deletes-copy-of-stays.md) of `listStays`.
- **0e3c786, 1 run:** passes, so this is a regression.

## Fix

A restart must not write to `FILE.vms` without a change. `listStays` sorts. The script then still failed, because `copyAll` unlinked the missing copy of each attached VM; it now unlinks only listed copies.
`/v1/restart` also saves the stays before the loop stops, so changed stays delay the restart instead of the guests.

**Cost:** one more write. A restart that has waited proceeds when the disk resumes. A stop by signal still waits for changed stays.

Tests: the script, `TestRestartDoesNotRewriteCopyOfUnchangedStays`, `TestStartUnlinksOnlyListedCopies`, `TestRackKeepsServingWhileRestartWaitsForSave`.
