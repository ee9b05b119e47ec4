# A border router sends to a dead switch while a gateway is silent

- **Promise:** B10, X14. The manual limits traffic with third parties to the RFCs' guarantees, but lists only a silent VTEP.
- **Trigger:** One of two gateways falls silent while a switch dies, as when their machine loses power. FRR 8.4 is a border router of both gateways.
- **Got:** 7 of 12 flows from FRR are lost until its hold time ends: for 6.9 s with `timers 3 9`. The others, and all if only the switch dies, move within about 0.2 s. 0.4 fails too.
- **Cause:** Both gateways exported with equal preference, so nothing outranked the stale paths of the silent one.
- **Fix:** [a raised LOCAL_PREF](../raised-preference.md) for what changes while a reflector is missing. [Bridged hosts](silent-gateway-keeps-dead-alias.md) stay open.

Found by a tester (a model). Tests: `test/bugs/gateway/silent_gateway_keeps_dead_next_hop.py`, `TestFailoverOutranksMissingReflectorInEitherOrder`, `TestMoveOutranksMissingReflector`.
