# A power loss revives a migrated VM whose IP was edited

Found by an independent tester (a model). `test/bugs/lifecycle/power_loss_revives_edited_inventory_vm.py` shows it.

- **Promise:** B3, and "Only a VM that the file lacks begins a new stay" (docs/hosts.md).
- **Trigger:** a VM of the inventory migrates. `config apply -i` saves another `ip` for it, and its first machine loses power before the restart.
- **Got:** 20 s later both racks run the VM, managed or not, and its address alternates.
- **Runs:** 2 of 2 fail. `--control` passes.
- **Cause, from the code:** `FILE.vms` still has the version from the start. `restoreStay` (internal/daemon/vmstays.go) skips it because `matchesConfiguration` is false, and `restoreRebootStays` does not fall back on the oldest stay.
- **Earlier builds, 1 run each:** 9e7446b passes, so this is a regression. 0e3c786 fails.

**Fixed** by undoing [the change that caused it](redeployment-omits-inventory-vm.md#a-failed-attempt). Test: the script.
