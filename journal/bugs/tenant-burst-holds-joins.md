# One tenant's burst held the joins of the others

**Found** by a tester (a model): 200 switches, and a burst of 60,000 creations 5 s after the start. Other tenants' moves that needed a join took up to 6.2 s.

**Cause.** `Peer.isBursting` holds the requests of a switch whose rack is a source of a burst of the whole fabric. It tested only that some burst went on, and a rack counts as a source for up to 15 s after a cold start.

**Fix.** It also requires that the burst is of the whole fabric. [Two further causes](../order-under-overload.md#changes) delayed other tenants: all switches repaired the large table at once, and a crowded host streamed the whole share.

**Tests.** `TestTenantBurstHoldsNoJoinAfterABurstOfTheFabric`, `TestFewSwitchesAtATimeRepairALargeTableOnASaturatedHost` and `TestCrowdedHostStreamsLessThanTheShareOfATenant`.
