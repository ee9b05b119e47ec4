# `config apply` cannot remove a rack whose VM the inventory now lists elsewhere

- **Promise:** O18, O20. 0e3c786 does not have this bug.
- **Trigger:** A VM under a rack's `vms` migrates to another rack of the same process. The inventory lists it there, and drops the old rack.
- **Got:** The command stops after it has changed other nodes, and so does each repetition.
- **Cause:** The saved configuration between the two phases keeps the removed rack with its `vms`. It lists the VM twice, and fails validation.

## Fix

Found by an independent tester (a model). A kept rack gives up each VM whose MAC or IP the new file lists.

Tests: `test/bugs/operator/apply_fails_after_inventory_vm_leaves_removed_rack.py`, `TestKeptRackGivesUpVMsThatAreListedElsewhere`.
