# A bridged third-party host sends to a dead switch while a gateway is silent

- **Promise:** B10, X14.
- **Trigger:** One of two gateways falls silent while a switch dies, as when their machine loses power. A host is on the bridge of FRR 8.4.
- **Got:** About half of its 24 flows to a VM are lost until FRR's hold time ends: for up to 6.8 s with `timers 3 9`. None is if only the switch dies.
- **Cause:** Inferred: FRR uses every switch for which any session has type 1 routes, and only that session can withdraw them.
- **Tried:** [a raised LOCAL_PREF](../raised-preference.md) repairs routed flows, and not these, whose next hops do not come from the type 2 route.
- **Not built:** type 2 routes without an ESI, which would end aliasing and mass withdrawal while any reflector is missing. BFD on standard sessions, which is a feature.

Found by a developer (a model). Open. `test/bugs/gateway/silent_gateway_keeps_dead_alias.py` fails in 10 of 10 runs, and its control passes.
