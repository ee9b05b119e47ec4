# A rack process that restarts in a partition takes a moved VM's address back, without end

Found by an independent tester (a model).

**Promise:** B3 ("even after restarts"), C14, H12 ("one that has moved becomes `superseded`"). It affects only VMs without a device.

**Trigger:** a rack process is killed, and a partition separates its switch and one reflector from the rest. Its managed VM, with sequence 1, is attached with sequence 2 on the other side and becomes `durable`.
The rack process restarts, and the partition heals 3 s later.

**Expected:** sequence 2 stays, and the restored VM becomes `superseded`.

**Got:** the old rack takes the address under sequence 2. The location then alternates between the racks, still 15 s after the heal, and neither VM is superseded.

**Runs:** 4 of 4. The control has no partition, and exits 0 (3 of 3). An unmanaged VM does the same (1 run).

**Cause:** the old side's reflector acknowledges sequence 1, and `recordAcceptance` (internal/rack/announce.go) clears `isRestored`, although the mesh is incomplete. After the heal `handleRejection` (internal/rack/versions.go)
treats the VM as one that was never restored, and raises its revision. For an unmanaged VM, `applyNotice` clears the flag.

**0e3c786:** has it (1 run).

## Fix

A restored VM can be superseded until it is activated or attached again, whatever a switch has accepted. An unmanaged one also leaves a probe with the superseded flag unanswered, and the next notice decides by the start of its stay.

That made it [yield to an older stay](restored-vm-yields-to-older-stay.md) too, which was then fixed.

Cost: a restored, managed VM without a device does not reclaim its address after a mistaken attach elsewhere. It needs `vm activate`.

Tests: `TestRestoredManagedVMIsSupersededAfterAcceptance`, `TestRestoredUnmanagedVMIsSupersededAfterVerification`, `test/bugs/lifecycle/rack_restart_in_partition_revives_moved_vm.py`.
