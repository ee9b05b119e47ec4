# A standby router forwards the subnet probe, and another guest gets ICMP errors

Found by an independent tester (a model).

- **Promise:** H14.
- **Script:** `test/bugs/forwarding/standby_router_forwards_subnet_probe.py`.
- **Trigger:** No fault. A service IP on a further MAC fails over between two guests with IP forwarding, which both keep the macvlan. A third guest has the other host address of the /30.
- **Got:** After each failover the third guest gets 3 ICMP errors for datagrams that it has not sent, in 3 of 3 runs. Both routers get a neighbor entry for it.
- **Cause:** `needsSubnetProbe` (`internal/rack/probes.go`) exempts only the virtual MACs of VRRP. The standby routes the datagram to the new owner, whose error has its port's own MAC, so `isSubnetProbeError` does not drop it.
- **0e3c786:** passes, as does 9e7446b. It is a regression of 9927460.

## Fix

A switch's probe of a superseded MAC causes no subnet probe. Only `wasAbsent` needed that, and it is [removed](duplicate-with-rp-filter-is-not-reported.md).
A pending MAC still gets the [subnet probe](subnet-probe-reaches-another-guest.md), as does one that yields in the first second of its stay. A macvlan with `rp_filter` would otherwise stay unreachable.

Tests: the script, `TestReturnAfterMissedProbesContinuesStay`.
