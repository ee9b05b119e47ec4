# A border router sends to a dead switch while a gateway is silent

- **Promise:** B10, X14. The manual limits traffic with third parties to the RFCs' guarantees, but lists only a silent VTEP.
- **Trigger:** One of two gateways falls silent while a switch dies, as when their machine loses power. FRR 8.4 is a border router of both gateways.
- **Got:** 7 of 12 flows from FRR are lost until its hold time ends: for 6.9 s with `timers 3 9`. The others, and all if only the switch dies, move within about 0.2 s. 0.4 fails too.
- **Cause:** Inferred: both gateways export with equal preference, so nothing outranks the stale paths of the silent one.
- **Not tried:** a higher LOCAL_PREF from a gateway that has lost the other; bridged hosts.

Found by a tester (a model). Open. `test/bugs/gateway/silent_gateway_keeps_dead_next_hop.py` fails in 6 of 6 runs, and its control passes.
