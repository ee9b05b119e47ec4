# A rack restart connects a guest to another tenant's segment

- **Promise:** S1, H11, H12.
- **Trigger:** A managed VM of VNI 100 on `vnet0` crashes and is `failed`. The hypervisor reuses the name `vnet0` for a VM of VNI 200, which attaches and works. The rack process restarts (SIGTERM) before the failed VM is detached.
- **Expected:** Both VMs keep their states.
- **Got:** The crashed VM is `durable` on the new guest's interface, and the running VM is `failed`. The guest of VNI 200 receives 20 of 20 unicast and broadcast frames of VNI 100, and answers 0 of 10 pings of its own segment.
- **Runs:** 5 of 5 at 0e3c786.
- **Control:** The new VM uses `vnet1`. Passes 3 of 3.
- **Cause:** `failVM` (internal/daemon/vmdevices.go:103) does not save the failure. `restoreVM` (internal/daemon/vmfiles.go:180) opens devices by name alone, in file order.
- **Suggested fix:** Save `failed`, and open no device for such a VM. Also save the interface index and the namespace's identity, and compare both at restore.
- **Other places:** By reading: a name can also be reused while the process is down, or before the 1 s interface check. `--tap` with a reused namespace name is restored in the same way. `insertVM` (internal/rack/vms.go:278) ignores a saved `failed` state.

## Fix

Found by an independent tester (a model).

A name was taken for an identity. A VM's file now has the boot ID, the namespace's inode and cookie, and the interface index (internal/sys/tap/identity.go). `tap.Open` compares them before it
touches the device. A failure is saved with the state from before it, and a failed VM opens nothing.

A file of 0e3c786 has no identity. Its device must show that it is the VM's: an interface has the tc filter that the old process left, and a TAP guest's namespace has the VM's MAC.
Files are restored newest first, so of two that name one device the later attach wins. The first start adds the identity.

Cost: the file has further keys, which 0e3c786 ignores. After a reboot of the host, each VM with a device is `failed` until it is attached again. So is, once, a `--tap` guest of 0e3c786
whose MAC is on no interface of its namespace. A device that is created with an explicit, reused index cannot be told from its predecessor.

Tests: `test/bugs/lifecycle/failed_vm_takes_reused_interface.py`, `TestRestartOpensNoDeviceThatWasReplacedMeanwhile`, `TestVMFilesWithoutIdentityRestoreOnlyTheirGuests`.
