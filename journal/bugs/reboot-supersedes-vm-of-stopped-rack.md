# A reboot takes a migrated VM from a stopped rack

Found by an independent tester (a model). `test/bugs/lifecycle/reboot_supersedes_vm_of_stopped_rack.py` shows it.

- **Promise:** B3.
- **Trigger:** an unmanaged VM of the inventory migrates to rack 2. That process is down for longer than `address_timeout`, rack 1's machine reboots, and rack 2 returns.
- **Got:** the VM runs in rack 1, and stays `superseded` in rack 2. [The fix](redeployment-omits-inventory-vm.md) names the return as a cost, but the known issues do not.
- **Runs:** 2 of 2 fail. `--control` passes.
- **Cause, from the code:** `restoreRebootStays` (internal/daemon/vmreboot.go) starts the VM, whose new claim follows the start of the stay in rack 2. `hasMovedAt` (internal/rack/notices.go) takes that for a move.
- **Earlier builds, 1 run each:** 9e7446b passes, so this is a regression. 0e3c786 fails.

**Fixed** by undoing [the change that caused it](redeployment-omits-inventory-vm.md#a-failed-attempt). Test: the script.
