# A configured VM that was detached on a full disk returns at the next restart

Found by an independent tester (a model).

- **Promise:** B3, H13, and docs/hosts.md (Restarts): a detach is written before it takes effect, and a detached or migrated VM of `vms` stays away.
- **Trigger:** The file system of `ADMIN_SOCKET.vms` is full. A VM of the configuration's `vms` is detached, or detached for a migration and attached in another rack. The rack process restarts while the disk is still full.
- **Expected:** The detach fails, or the VM stays away.
- **Got:** The detach succeeds. After the restart the deleted VM is `durable` again, and both migrated VMs, managed and unmanaged, take their addresses back from rack 2.
- **Runs:** 3 of 3 fail. `--control` passes.
- **Cause:** On ENOSPC, `removeVM` (565dc86) falls back on removing the VM's file. For a configured VM the absence of a file means that it is hosted, so the detach is confirmed without a record.
- **0e3c786:** fails too; it never saved such a detach.

Also: `vm migrate` of a configured VM fails on a full disk, although docs/hosts.md says that a full disk refuses only a new VM. It succeeds with 0e3c786.

## Fix

An empty file, `NAME.detached`, needs no block. It records that a configured VM has left, until the VM's file can be written. A refused migration removes it again. If it cannot be created, the call fails.

Cost: one more `unlink` per save. After a restart on the full disk, an unanswered withdrawal is left to the address timeout, and an interrupted migration needs an attach.

Tests: `TestConfiguredVMLeavesRackWithFullDisk`, `test/bugs/lifecycle/full_disk_revives_configured_vm.py`.
