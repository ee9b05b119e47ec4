# A restart after a detach on a stalled block device disconnects every guest

Found by an independent tester (a model). `test/bugs/lifecycle/restart_waits_for_stalled_detach.py` shows it.

- **Promise:** H12, H13.
- **Trigger:** The block device of `ADMIN_SOCKET.vms` stalls, while writes to the page cache succeed. A managed VM without a device is detached. `/v1/restart` is called 2 s later.
- **Got:** The address is not withdrawn. 6 s after the restart call, another guest answers 0 of 10 pings.
- **Runs:** 3 of 3 fail. `--control` passes.
- **Cause, from the code:** `writeDetachment` (internal/daemon/vmmarkers.go) waits in `fsync` with the VM's lock, without a timeout. The restart stops the loop, and `close` then waits for `locks.all`.
- **Earlier builds:** 9b0f4c1 (2 runs) and 0e3c786 (1 run) pass, so this is a regression of e1650b87.

## Fix

A detach waits at most 250 ms for its sync, as an activation does for its save. The sync continues, and the log has an error.
That alone did not pass the script, because `execve` waits for the thread in `fsync`. So `/v1/restart` waits for running syncs while the loop still runs. Test: the script.
