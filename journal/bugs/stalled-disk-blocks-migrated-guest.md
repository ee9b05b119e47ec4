# A stalled disk leaves a migrated guest without network

- **Found by:** an independent tester (a model).
- **Promise:** B3, H7.
- **How it shows:** The file system of the destination's `ADMIN_SOCKET.vms` is frozen after `vm prepare`. The guest's RARP does not activate its port: the address stays at the source, and the guest is unreachable until the disk resumes. The rack process reports that it is settled. A runtime directory on tmpfs is not affected.
- **Cause:** `activateByFrame` in `internal/daemon/vmdevices.go` waits for the VM's lock and for `saveActivation` without a timeout, although it activates the port after a write that fails.
- **Release:** 0e3c786 does not have it, so it is a regression.

Test: `test/bugs/guests/stalled_disk_blocks_migrated_guest.py`.
