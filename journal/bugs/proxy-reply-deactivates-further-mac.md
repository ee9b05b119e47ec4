# A switch's proxy ARP reply deactivates a further MAC that has just failed over

Found by an independent tester (a model).

- **Promise:** B3, H15.
- **Trigger:** A further MAC fails over to another rack. A VM of that rack asks for its IP before the reflector has returned the new route. The script pauses the reflector for about 30 ms, in place of a round trip.
- **Expected:** The new owner is reachable within 1 s.
- **Got:** The reflector has the new rack, but 0 of 50 pings are answered, from 2 to 7 s after the failover.
- **Runs:** 7 of 9 fail. `--control`, without the request, passes.
- **Cause:** From the code: `AnswerRequest` (`internal/edge/learning/resolve.go`) still has the old location, and replies with the further MAC as the source. `yieldFloatingMAC` (`internal/rack/floating.go`) takes that for a frame from another rack, and supersedes the MAC. Its route is accepted anyway, so no switch probes it soon, and the rack drops its unicast until the guest sends a frame.
- **0e3c786:** fails too.

## Fix

A reply that a switch can build from its table is no evidence of a location. `yieldFloatingMAC` ignores unicast ARP replies and neighbor advertisements, which also covers switches of 0e3c786.
A delayed frame of the former owner had the same effect. So a MAC that yields in the first second of its stay is probed, and its answer activates it again.

The first version also ignored gratuitous ARP and multicast advertisements, and [lost a failback](failback-during-reflector-restart-is-lost.md).

Tests: the script, `TestProxyFrameKeepsFurtherMACActive`, `TestDelayedFrameOfFormerOwnerCausesProbe`.

The script is `test/bugs/forwarding/proxy_reply_deactivates_further_mac.py`.
