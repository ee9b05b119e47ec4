# `vm attach --tap` takes the MAC of a failed VM that had the device's name

- **Promise:** H1, H11; `vm attach --help`: "With --tap, --mac defaults to the device's address".
- **Trigger:** A managed `--tap` VM fails in rack 1, and starts again in rack 2. A new VM's device has the same name and namespace, and another MAC. It is attached in rack 1 without `--mac`.
- **Expected:** The new VM is attached under its device's MAC, or the call fails.
- **Got:** It exits 0, and is attached under the old MAC. That address moves from rack 2 to rack 1. Both the running VM and the new one answer 0 of 10 pings.
- **Runs:** 5 of 5 at 0e3c786.
- **Control:** The new device has another name. Passes 3 of 3.
- **Cause:** `findMAC` (internal/daemon/vms.go:176) matches any attachment by device name, including a failed one. `addOrRepeat` (line 140) then never reads the device's MAC, and replaces the failed VM under a wall-clock sequence.
- **Suggested fix:** Skip failed attachments in `findMAC`.
- **Other places:** failed_vm_takes_reused_interface also identifies a device by its name alone.

## Fix

Found by an independent tester (a model).

`completeMAC` takes the MAC of an attached VM only if that has not failed and has the device's identity ([failed-vm-takes-reused-interface](failed-vm-takes-reused-interface.md)). Otherwise it reads the device's address.

Tests: `test/bugs/lifecycle/attach_uses_mac_of_failed_vm.py`.
