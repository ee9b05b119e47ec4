# A reboot during a cold migration leaves a VM in two racks

Found by an independent tester (a model). `test/bugs/lifecycle/reboot_during_cold_migration_duplicates_vm.py` shows it.

- **Promise:** B3, C32.
- **Trigger:** `vm detach --migration` removes an unmanaged VM of the inventory from rack 1. That machine reboots, and the VM is then attached to rack 2.
- **Got:** 20 s later both racks run the VM, its address alternates, and `duplicates` exits 1. A managed VM becomes `superseded` in rack 1.
- **Runs:** 2 of 2 fail. `--control` passes.
- **Cause, from the code:** `restoreRebootStays` (internal/daemon/vmreboot.go) starts the detached VM, and a switch accepts it. `applyNotice` (internal/rack/notices.go) then calls `recordDuplicate` for rack 2's claim, after which the VM cannot be superseded.
- **Earlier builds, 1 run each:** 9e7446b passes, so this is a regression. 0e3c786 fails.

**Fixed** by undoing [the change that caused it](redeployment-omits-inventory-vm.md#a-failed-attempt). Test: the script.
