# A network of 1,024 subnets costs cubic time

**Promise:** R3, C9. **Found** by two testers (models).

**Trigger:** any change of any network, followed by a status or a list, while some network has the documented 1,024 subnets. With 8 gateways each, a switch stalled for over 1 s, and other tenants lost traffic.

**Cause:** each change empties the cache of `FindSubnet`. The next status asks it for every subnet, and each answer compared the gateways with those of every other subnet: 67 million comparisons in one step.

**Fix:** one sort of a network's prefixes decides the overlaps of all its subnets (`internal/core/vrf/overlaps.go`). Only a change of that network's own subnets repeats it, and only the conflicts are kept.
A prefix tree of the gateways would be incremental, but would cost memory for every network on every switch.

`BenchmarkChangeOfLargestNetwork` does a change, its answer and a status at both limits in 10 ms, on a busy host.

**Tests:** `limits/many_subnets_stall_nodes`, `limits/large_network_stalls_switches`, `TestSortedOverlapsEqualThoseOfEachPair`.
