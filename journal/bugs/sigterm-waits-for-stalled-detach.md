# After a detach on a stalled block device, a rack process does not exit at SIGTERM

Found by an independent tester (a model). `test/bugs/lifecycle/sigterm_waits_for_stalled_detach.py` shows it.

- **Promise:** H12.
- **Trigger:** The block device of `ADMIN_SOCKET.vms` stalls. A managed VM without a device is detached. The process gets SIGTERM 2 s later.
- **Got:** 5 s later the process has not exited, and another guest answers 0 of 10 pings.
- **Runs:** 2 of 2 fail. `--control` passes.
- **Cause, from the code:** The exit waits for the thread that `syncVM` (internal/daemon/vmmarkers.go) leaves in `fsync`. Only `/v1/restart` waits for it before the loop stops.
- **Earlier builds:** 9b0f4c1 (2 runs) and 0e3c786 (1 run) pass.

**Fixed in 0.4** by [one store](../vm-store.md). It was open in 0.3. No process exits while a thread is in `fsync`. Without the sync, [a power loss revives a deleted VM](power-loss-revives-deleted-vm.md), which lasts. This ends with the stall.
