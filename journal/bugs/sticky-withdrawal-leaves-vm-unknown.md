# A running VM stays unreachable, and `durable`, after a sticky route of its MAC is withdrawn

**Promise:** H10, H14, C32, B4.

**Trigger:** a third party advertises the MAC of a durable, managed VM as sticky, and withdraws it 4 s later. The guest only receives.

**Expected:** the VM has its address again after the withdrawal, and is not `durable` without one.

**Got:** no reflector has the address 65 s later, and the guest receives nothing. The state is `durable` throughout. In one exploratory run, emulated VMs (managed and unmanaged) stayed without an address too, for the 16 s observed.

**Runs:** 4 of 4. **Control** (MAC Mobility 5, not sticky): passes, 2 of 2.

**Cause:** the switch probes the VM once, when the address leaves its rack (internal/edge/replica.go:88). `RefuseStickyAddress` discards the answer without a verdict (internal/edge/learning/learn.go:247), so the rack keeps `isAccepted` and announces nothing. The later tombstone leaves no local rack, so nothing probes again.

**Fix (untested):** send a refusal verdict for a sticky address, which returns the VM to a state in which it keeps announcing.

**Elsewhere:** see first_vm_takes_sticky_mac, which ends in the same state.

## Fix

A switch goes on until the rack has answered its notice. The VM is then `pending`, and announced every second until the sticky address is gone ([rack-notices](../rack-notices.md)).

Test: `test/bugs/lifecycle/sticky_withdrawal_leaves_vm_unknown.py`.

Found by an independent tester (a model).
