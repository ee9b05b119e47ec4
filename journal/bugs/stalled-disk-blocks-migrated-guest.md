# A stalled disk leaves a migrated guest without network

- **Found by:** an independent tester (a model).
- **Promise:** B3, H7.
- **How it shows:** The file system of the destination's `ADMIN_SOCKET.vms` is frozen after `vm prepare`. The guest's RARP does not activate its port: the address stays at the source, and the guest is unreachable until the disk resumes. The rack process reports that it is settled. A runtime directory on tmpfs is not affected.
- **Cause:** `activateByFrame` in `internal/daemon/vmdevices.go` waits for the VM's lock and for `saveActivation` without a timeout, although it activates the port after a write that fails.
- **Release:** 0e3c786 does not have it, so it is a regression.

## Fix

The guest has left its source, so its network must not depend on the disk. A stalled save is now treated like a failed one: after 250 ms the held frames are released, without the VM's lock, and the log has a warning. The file follows when the disk resumes.

Activating before the save, as 0e3c786 did, was rejected: a [crash](crash-forgets-durable-activation.md) could then forget an activation on a healthy disk too.

Cost: after a crash during the stall the port is `inactive` until the guest's next frame. `vm wait` and `vm list` still wait for the file, so neither has reported `durable` by then.
The periodic device check also waits for that VM's lock, which delays the check of other VMs.

Tests: `TestRARPActivatesPortWhileSaveIsBlocked`, `test/bugs/lifecycle/stalled_disk_blocks_migrated_guest.py`.
