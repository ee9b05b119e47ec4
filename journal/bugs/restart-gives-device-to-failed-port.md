# A rack restart connects one tenant's guest to another tenant segment

**Promise:** S1, H11, H12.

**Trigger:** the device `tap0` of a VM in VNI 100 disappears, so its port is `failed`. Before anyone detaches it, a VM of VNI 200 gets a new device with the same name, and becomes `durable`. The rack process restarts (SIGTERM). Default settings.

**Expected:** the old port stays `failed`; the guest gets only VNI 200.

**Got:** the guest of VNI 200 receives VNI 100's broadcast and unicast frames, and none of its own. The dead VM is `durable` again, and the live one `failed`.

**Runs:** 4 of 4 with `tap`; 1 of 1 with `interface` (veth). Control (another device name): 3 of 3 pass.

**Cause:** `restoreVM` (internal/daemon/vmfiles.go:180) opens whichever device has the saved name, in the order of the file names. It compares neither interface index nor MAC. `failVM` (internal/daemon/vmdevices.go) never saves the failure, and `insertVM` (internal/rack/vms.go:276) ignores a saved `failed` state.

**Fix:** save `failed` and `hasLeft`, and restore such a port without a device. Save the interface index and the namespace's inode, and fail the port if either differs: a name can also be reused while the process is stopped.

**Same mistake:** `netns` is a path, and `/proc/PID/ns/net` or a namespace name can be reused. `findMAC` (internal/daemon/vms.go) matches a failed port by name, so a new device attached without `mac` inherits the dead VM's MAC.

## Fix

Found by an independent tester (a model).

The same cause and fix as [failed-vm-takes-reused-interface](failed-vm-takes-reused-interface.md).

Tests: `test/bugs/lifecycle/restart-gives-device-to-failed-port.py`.
