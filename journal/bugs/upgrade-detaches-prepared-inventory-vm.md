# The upgrade detaches the port that `vm prepare` has attached for a returning inventory VM

- **Promise:** H7, H12, and "VMs may move meanwhile" (docs/operations.md: Upgrading from 0e3c786). The documented exception is an upgrade of the source, not of the destination.
- **Trigger:** A VM of a rack's `vms` has migrated away. `vm prepare` prepares its return while `restart` upgrades that rack process. There is no fault.
- **Expected:** The inactive port stays.
- **Got:** Both commands exit 0, and the port is gone. `vm activate` fails with "the rack does not host the VM".
- **Runs:** 3 of 3. With a plain `restart --all`, 4 of 4 ports in one run. The detach is new in 9dbbb27, so 0e3c786 does not have it.
- **Control:** passes 2 of 2. Every node starts with the new binary.
- **Cause:** `detachInactiveVM` (internal/ops/operator/upgrade_vms.go) takes any inactive port of that name for the placeholder that `replaceRackProcess` has attached. The window lasts until the new process has settled.
- **Proposed fix:** detach a port only if its settings and `sequence` equal the response to the placeholder's attach. An unmanaged VM without a device needs a distinct placeholder, such as a managed one with the lowest number.

## Fix

[Its IP now identifies](upgrade-loses-returning-inventory-vm.md) a placeholder, and the upgraded process removes that when it starts. `restart` detaches nothing.
A first fix let it detach only placeholders, which raced with a port that replaced one between its list and its detach.

Go tests: `TestRestartDetachesNoPort`, `TestSavedPlaceholderKeepsConfiguredVMAway`.

Found by an independent tester (a model). `test/bugs/operator/upgrade_detaches_prepared_inventory_vm.py` shows it.
