# An attach after a hypervisor's restart succeeds, and leaves the guest disconnected

**Promise:** H1, H10; H4 (an attach replaces a VM whose device is gone).

**Trigger:** a VM's `interface` is deleted and created again under its name, as when QEMU restarts with a non-persistent TAP device. The agent attaches the VM again within 1 s, and calls `vm/wait`. No fault. The script uses a veth.

**Expected:** the attach connects the new interface, or fails.

**Got:** attach returns 200, and `vm/wait` returns `durable`. The guest receives nothing, and the state then becomes `failed`. It stays so until a further attach.

**Runs:** 4 of 4. **Control** (attach after 1.5 s): passes, 3 of 3.

**Cause:** `compareRequest` (internal/daemon/vms.go:167) takes the call for a repetition, because the name is equal and the state is not yet `failed`. Only `watchInterfaces` (internal/daemon/vmdevices.go) notices the deletion, once per second.

**Fix (untested):** call `CheckInterface` on the previous attachment before the comparison.

**Elsewhere:** from the code: `vm/activate` and `vm/wait` also succeed in that second. Until the next attach the new interface has no redirection, so the host's stack gets the guest's frames.

## Fix

Found by an independent tester (a model).

Each call checks its VM's device first (`inspectVM`), and `wait` does before it answers. A request whose device has another identity ([failed-vm-takes-reused-interface](failed-vm-takes-reused-interface.md)) is no repetition.

Tests: `test/bugs/lifecycle/attach_ignores_recreated_interface.py`, `TestDeviceHasOneVM`.
