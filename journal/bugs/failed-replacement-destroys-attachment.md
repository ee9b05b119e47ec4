# A refused attach with a higher `sequence` destroys the running attachment

- **Promise:** H4, H5.
- **Trigger:** A working TAP guest raises its MTU to 1500. Its attach is repeated with a higher `sequence`.
- **Expected:** The attachment is replaced, or the call fails and leaves it running.
- **Got:** HTTP 422, the rack no longer hosts the VM, and 0 of 10 pings are answered.
- **Runs:** 3 of 3 at 0e3c786.
- **Control:** The MTU stays 1390. Passes 2 of 2.
- **Cause:** `addOrRepeat` (internal/daemon/vms.go:150) detaches the previous attachment before `addVM` opens and checks the device, without a rollback. refused_migration_leaves_vm_in_no_rack predicted this.
- **Suggested fix:** Reuse the open device, and restore the previous attachment after any error.
- **Other places:** By reading: a failed `saveVM` during a replacement (vms.go:212).

## Fix

Found by an independent tester (a model).

An attach now validates, asks the switches, opens any new device and saves the file before it changes anything. The replacement is one step of the event loop, and keeps the open device.

Tests: `test/bugs/lifecycle/failed_replacement_destroys_attachment.py`, `TestEveryOperationInEveryVMState`, `TestOperationThatCannotBeSavedChangesNothing`.
