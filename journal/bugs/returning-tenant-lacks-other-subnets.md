# A switch lacks a network's other subnets after its tenant returns

Found by a tester (a model). `test/bugs/recovery/returning_tenant_lacks_other_subnets.py` shows it.

- **Promise:** a switch imports every subnet of its racks' networks (`docs/routing.md`, Limits), so it keeps routing between them without a reflector (B5, R8).
- **Trigger:** default settings. The last VM of a network at a switch is deleted. 65 s later another starts in the same subnet. 5 s after that the reflectors stop, and the VM sends to another subnet for the first time through that switch.
- **Got:** the switch has only the VM's own subnet, and 0 of 10 pings pass. If the second VM starts within `segment_hold_down`, 10 of 10 do.
  By the code, a flow that fails over to that switch during the outage is dropped too.
- **Cause:** `Set.LeaveIdle` (`internal/edge/tenants/set.go`) keeps the subnet with the local tombstone until its collection, and leaves the others, because `isNetworkInUse` ignores tombstones.
  `Set.Join` calls `joinSubnets` only for a tenant segment that is not imported, so the new VM imports nothing. Only a routed frame or a change of the network repairs that, and both need a reflector.

Fix: the first local address of a tenant segment completes its network. That waits for the next step of the loop, because a merge may run inside the commit of a join.

Test: `recovery/returning_tenant_lacks_other_subnets`.
