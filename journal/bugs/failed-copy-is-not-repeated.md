# A disk that was once full revives configured VMs at a later reboot

Found by an independent tester (a model). `test/bugs/lifecycle/failed_copy_is_not_repeated.py` shows it.

- **Promise:** B3, H13.
- **Trigger:** One VM of `vms` is deleted and one migrates while the disk of `FILE.vms` is full. Space is freed, and the machine reboots in order 5 s later.
- **Got:** The deleted address is back. The migrated VM is active in both racks, and rack 1 takes its address. docs/hosts.md says only that a failed copy is logged.
- **Runs:** 3 of 3 fail. `--control` passes.
- **Cause, from the code:** `updateCopy` (internal/daemon/vmcopies.go) keeps no record of a failure, so neither `watchVMs` nor `close` repeats the copy. Only the next change of that VM does, or a start with the old runtime directory.
- **0e3c786, 1 run:** fails too. It has no copies.

## Fix

A failed copy is repeated like a failed save: once a second, and at the stop. Only its first failure is logged. A read-only file system and a missing permission are not retried, because a process may run with those.

**Cost:** one failed write per second while the disk is full. A machine that reboots before the disk has space still lacks the copy.

Tests: the script, `TestFailedCopyIsRepeated`.
