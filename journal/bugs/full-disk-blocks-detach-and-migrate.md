# A full disk keeps VMs from leaving their rack

- **Promise:** H6, H13. A regression against 0e3c786.
- **How it showed:** With the file system of `ADMIN_SOCKET.vms` full, `vm detach`, `vm migrate` and `vm prepare` fail, so the host cannot be evacuated.
- **Cause:** Each call now saves its result first, through a new file. 0e3c786 only deleted the file.

## Fix

Found by an independent tester (a model); the script was written again from its report.

On a full disk the VM's file is overwritten in its own block, by one write within one page, so each call is still saved first.
If that fails too, as on a copy-on-write file system, a detach deletes the file, and the withdrawal is saved when there is space.

Deleting the file at `migration/begin` was rejected: a refused migration could then not save the VM's return.
Cost: `vm migrate` needs space at the destination. Between two racks on one full disk it fails and the VM stays, whereas 0e3c786 reused the block that it had freed, or else lost the VM.

Tests: `test/bugs/lifecycle/full_disk_blocks_detach_and_migrate.py`, `TestVMsLeaveRackWithFullDisk`.
