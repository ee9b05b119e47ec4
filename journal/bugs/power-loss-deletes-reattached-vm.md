# A power loss repeats the detach of a VM that was attached again

Found by an independent tester (a model). `test/bugs/lifecycle/power_loss_deletes_reattached_vm.py` shows it.

- **Promise:** H10, H12.
- **Trigger:** The admin socket is on ext4. A managed VM without a device is detached, attached again with the same `sequence`, and `durable`. The power fails 1.5 s later.
- **Got:** The rack does not host the VM, and its acknowledged address is withdrawn.
- **Runs:** 3 of 3 fail. `--control` passes.
- **Cause, from the code:** `writeDetachment` (internal/daemon/vmmarkers.go) syncs the deletion, but the attach that replaces that file is not synced. `restoreDeletion` repeats the withdrawal.
- **Earlier builds:** 9b0f4c1 passes (2 runs), so this is a regression of e1650b87. Without `sequence`, its VM is `superseded` (1 run). 0e3c786 keeps the address, with the VM `superseded` (1 run).

## Fix

The write or removal that replaces a synced detach is synced too (`syncReplacement`). Test: the script.
