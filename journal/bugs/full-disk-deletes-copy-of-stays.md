# A reboot with a full disk makes a configured VM override its newer location

Found by an independent tester (a model). `test/bugs/lifecycle/full_disk_deletes_copy_of_stays.py` shows it.

- **Promise:** B3, H12.
- **Trigger:** The disk of `FILE.vms` fills, and the machine shuts down in order. One of its 20 `vms` is started in rack 2, and the machine returns with an empty runtime directory.
- **Got:** The shutdown has deleted the intact `FILE.vms/configured.stays`. The VM is active in both racks, and rack 1 takes its address.
- **Runs:** 3 of 3 fail. `--control` passes.
- **Cause, from the code:** `listStays` (internal/daemon/vmstays.go) iterates over a map, so unchanged stays have other bytes at each start and stop. `updateCopy` (vmcopies.go) then rewrites the copy, and removes it when that fails.
- **0e3c786, 1 run:** fails too. It has no copies.

## Fix

A failed write must not make a stay newer. An outdated stay yields to a later move, and a missing one does not, so `updateCopy` keeps the previous copy of `configured.stays`.
`listStays` also sorts, so unchanged stays are not written at all.

**Cost:** one sort of the configured VMs at each start, stop and change of racks.

Tests: the script, `TestFailedWriteKeepsCopyOfStays`, `TestRestartDoesNotRewriteCopyOfUnchangedStays`.
