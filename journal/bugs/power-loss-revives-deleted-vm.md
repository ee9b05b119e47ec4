# A power loss revives a deleted managed VM

Found by an independent tester (a model). `test/bugs/lifecycle/power_loss_revives_deleted_vm.py` shows it.

- **Promise:** H13, and docs/hosts.md (Restarts): a detach is written before it takes effect.
- **Trigger:** The admin socket is on ext4. The example agent deletes a managed VM without a device. The power fails 2 s after the withdrawal.
- **Got:** The VM is `durable` again, and the reflector has its address.
- **Runs:** 3 of 3 fail. `--control` passes.
- **Cause, from the code:** The file of an attached VM is not synced (`vmFiles`, internal/daemon/vmfiles.go), but a start after a power loss restores it. `handleRejection` (internal/rack/versions.go) lets the restored VM outrank the later deletion by its own rack.
- **0e3c786, 1 run:** passes, with the VM `superseded`, so this is a regression.

## Fix

A detach must be as durable as the file that it replaces. For a VM without a device, a detach and the commit of a migration sync the file, or its absence, before they take effect.
A VM with a device needs no sync, because it is `failed` after a reboot. `handleRejection` is unchanged: a restored VM must outrank its own rack's tombstone after a timeout.

**Cost:** up to two calls of `fsync` in each such call, and none on tmpfs. A failed sync is logged, and the detach proceeds.

Tests: the script, `TestDetachOfVMWithoutDeviceIsSynced`.
