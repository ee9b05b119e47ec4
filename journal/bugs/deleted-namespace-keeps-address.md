# A guest survives the deletion of its network namespace, and takes its replacement's traffic

**Promise:** C33, H11 (`failed`: the device is gone), B3.

**Trigger:** attach a guest with `--tap eth0 --netns NAME`, as in docs/hosts.md. Delete the namespace without `vm detach` (the script closes its last reference, like `ip netns delete`). Create the guest again, with the same MAC, in another rack.

**Expected:** the VM becomes `failed`, its address ages out, and the replacement gets its traffic.

**Got:** after 17 s with `address_timeout: 3s`, the VM is `durable` and its address is in the old rack. The deleted namespace's kernel stack answers every probe, so it reclaims the address. The replacement loses 80 to 100% of its packets during 12 s.

**Runs:** 3 of 3. **Control** (`ip link delete eth0` first): `failed`, aged out, no loss.

**Cause:** internal/sys/tap/tap.go:107 opens `/dev/net/tun` inside the guest's namespace. That descriptor's socket holds a reference to the namespace, so the kernel never destroys it.

**Fix:** hold no reference to the namespace if the kernel permits that. Otherwise compare the inode at `netns` with the attached one in `watchInterfaces`, and on a difference fail the VM and close its device.

**Same mistake:** internal/sys/tap/redirect.go:44 keeps a netlink handle, and a TAP descriptor, in the namespace of `--interface --netns`. `failVM` never closes the device.

## Fix

Found by an independent tester (a model).

A TAP descriptor always holds its namespace, so the process checks once a second whether anything else does. If the attached path no longer leads there, it looks for a mount, a process or
another process's descriptor. Without one the VM fails, and its device is closed. Comparing the path alone would fail a running guest that was attached by `/proc/PID/ns/net` of a process that has ended.

A thread also returns to its own namespace now. The main thread of a Go program does not end with its goroutine, and could have held a guest's.

Tests: `test/bugs/lifecycle/deleted-namespace-keeps-address.py`, `TestGuestOutlivesThePathOfItsNamespace`.
