# A further MAC on a superseded port gets no broadcasts

Suspected by an independent tester, and reproduced by a developer (both models).

- **Promise:** H15.
- **Trigger:** A port's own MAC moves to another rack, and its macvlan stays.
- **Got:** 0 of 10 broadcasts reach the port.
- **Cause:** `runFanOut` (`internal/rack/fanout.go`) checks only the port's own MAC.

## Fix

A port also gets multicast while it has an active further MAC from which its guest has sent.
`AddVM` had the same mistake: after a restart it announced the further MACs only of an active port.

Tests: `test/bugs/lifecycle/further_mac_of_superseded_port_gets_no_broadcast.py`, `TestSupersededPortGetsBroadcastsForItsFurtherMAC`, `TestRestoredSupersededPortIsProbedForItsFurtherMAC`.
