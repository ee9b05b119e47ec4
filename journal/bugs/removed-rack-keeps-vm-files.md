# A VM returns at a restart after its rack was removed and added again

- **Promise:** H12.
- **Trigger:** `config apply` removes a rack that has a VM without a device, and adds it again. The process restarts.
- **Got:** The rack hosts the VM again, which may have been deleted or moved.
- **Cause:** The removal left the VM's file.

## Fix

An independent tester (a model) suspected it. `reconfigureHost` deletes the files of a rack that leaves the process.

Test: `TestRemovedRackLeavesNoVMFile`.
