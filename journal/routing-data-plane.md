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

## Smaller decisions

- **A silent host** gets the search probe of the learner, not an ARP request from the gateway. The answer to an anycast address may reach another switch, and any switch takes the answer to a probe as a claim.
- **A paused guest** loses its binding. The router then uses the last owner of the IP, as a bridged sender uses its cache.
- **A fragmented ping** is answered fragment by fragment, so the gateway keeps no reassembly state.
- **An ICMP error** quotes the packet. The lab's receivers took such quotes for test packets in a foreign tenant segment, and now ignore them.
