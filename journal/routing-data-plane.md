# Routing in the data plane

The ingress routes into the destination's tenant segment, and the result is an ordinary unicast frame without a source rack. So failover, redirects, the hold queue and
the copies of a migration apply unchanged. The price is that a switch imports every subnet of its racks' networks.

In the simulator (16 switches, 3 faults, 257 prepared moves), routed flows had the figures of bridged ones: outage 45.3 ms against 44.9 ms at most, blackout 3.5 ms against 3.7 ms,
and no loss in a prepared move outside a fault.

## Cost

`BenchmarkRouting` in `internal/edge`, one run of 1.5 million packets each on a busy machine, in packets per CPU second:

| load | bridged | routed | ratio |
|---|---|---|---|
| mixed sizes | 240,000 | 220,000 | 1.09 |
| IMIX | 314,000 | 267,000 | 1.18 |
| large | 1,121,000 | 911,000 | 1.23 |
| egress | 2,046,000 | 1,745,000 | 1.17 |
| small | 1,716,000 | 1,099,000 | 1.56 |
| small, more flows than the cache holds | 1,546,000 | 702,000 | 2.2 |
| small, every packet a miss | 1,154,000 | 206,000 | 5.6 |

The target of 1.3 holds for the first four. Prefetching the cached flows took the small packets from 2.0 to 1.56. A miss is a chain of dependent loads that nothing overlaps:
the prefix tree, the Go map from IP to MAC, and the address table. The forwarder prefetches its whole chain for a batch. The same here needs an index of IPs whose slots can be prefetched.

The profile of the small packets then still had that chain, although their flows fill a quarter of the cache. With two ways per set, the flows of each set with three or more evict each other in every cycle.
The router now uses the forwarder's cache, with 8 ways and a tag per slot, and an entry of two cache lines. A prefetch loads one entry instead of a set.

| three runs, packets per CPU second | bridged | routed | ratio |
|---|---|---|---|
| small | 1,755,000, 1,342,000, 1,819,000 | 1,421,000, 1,205,000, 1,441,000 | 1.23, 1.11, 1.26 |
| IMIX | 275,000, 308,000, 350,000 | 290,000, 307,000, 388,000 | 0.95, 1.00, 0.90 |

With more flows than the cache holds, two runs gave 1.8 and 2.4, as before.

## Size

In one run with real processes, two switches and a reflector took 100,000 networks through the API in 55 s, and then 100,032 prefixes of 1,563 VMs in 3 s. The gateways of three further subnets answered a guest's ping 172, 20 and 19 ms after the start of `add-subnet`.

## Others' mistakes

Each row is a mistake that FRR, OVN or another implementation has made. Only the tests of `test/` have real guests, and only those with a border router have FRR. No test bounds a time.

| mistake | `test/` | unit tests and scenarios |
|---|---|---|
| a host route lags a migration | `GuestsAreRoutedBetweenSubnets`, `BorderRouters…` | the checker's deadline, with `routed_unicast` |
| the gateway differs per node | `GuestsAreRouted…` | `EverySwitchGivesTheSameGateway` |
| the gateway is advertised as a host | `GuestsAreRouted…` | `OnlyTheGatewaysAddressesAreWithheld`, `RoutedExportsAreEqualInEveryOrder` |
| an idle host is withdrawn | | `idle-routed-hosts.yaml` |
| a silent host is not found | `GuestsAreRouted…` | `SubnetScanIsBounded` |
| a reused IP keeps its MAC | `GuestsAreRouted…` | `CachedFlowsFollowTheirIPs` |
| a host route stays on a failed link | `BorderRouters…`, for one host and a failed switch | `HostRoutesLeaveFailedLink`; `scenarios/bilvane-routed.yaml` for 20,000 hosts, without FRR |
| a lost ECMP member keeps its flows; its loss moves other flows | `BorderRouters…`, with two | `LossOfAnyBorderRouterMovesOnlyItsFlows` |
| one family's withdrawal deletes the Router's MAC | `BorderRouters…`, for IPv4 | `WithdrawalLeavesOtherRoutesWithItsRouterMAC` |
| a changed Router's MAC is not applied; one VTEP cannot have two | | `RouterMACBelongsToItsRoute`, `EachL3VNIKeepsItsRouterMAC` |
| MAC-only and link-local routes have L3 fields | | `RoutedExportsAreEqualInEveryOrder`, `LinkLocalAddressesAreNeverRouted` |
| MAC Mobility selects among prefixes | | `PrefixPreferenceFollowsPathAttributes` |
| a gateway IP stays unresolved; the routes of one UPDATE share one | | `PrefixFollowsItsGatewayIP`, `EachPrefixOfUpdateKeepsItsGatewayIP` |
| an imported prefix is exported, or a packet circulates | | `ImportedPrefixFollowsItsRoute`, `SecondGatewayReplacesRoutesOfUnreachableOne`, `PacketOfBorderRouterReturnsToNone` |
| the tables depend on the order of events | | `RoutedExportsAreEqualInEveryOrder`, `LookupsAreIndependentOfMergeOrder` |
| ICMP errors have the wrong source, or miss outside senders | both | `ErrorsComeFromTheGatewayInBothDirections` |
| traffic leaves its network | `NetworksWithEqualAddressesAreIsolated` | `packets-for-other-networks.yaml` |

## Smaller decisions

- **A silent host** gets the search probe of the learner, not an ARP request from the gateway. The answer to an anycast address may reach another switch, and any switch takes the answer to a probe as a claim.
- **A paused guest** loses its binding. The router then uses the last owner of the IP, as a bridged sender uses its cache.
- **A fragmented ping** is answered fragment by fragment, so the gateway keeps no reassembly state.
- **An ICMP error** quotes the packet. The lab's receivers took such quotes for test packets in a foreign tenant segment, and now ignore them.
