# Deriving the load and the probes from the seed

## Problem

24 rack processes and the checker must agree on where 1.8 million VMs are, at 400 moves per second,
without a coordinator on the path of a move. The checker must not depend on a node's opinion.

## Decision

Every process rebuilds the topology and the plan from the scenario. Measured with
`go test -bench Build -benchtime 3x` on a shared 32-core VM:

| build | time |
|---|---|
| reference topology, 1.8M VMs | 90 ms |
| reference plan, 60 s of load | 63 ms |
| built-in topology and plan | 0.5 ms |

At that cost, shipping a serialized plan was not worth building. Packets come from an iterator,
because a 30-minute run has 9 million of them. The median switch holds 713,906 addresses
(minimum 619,199, maximum 1,585,634).

## Consequences

- `df: true` cannot ask a switch. The plan runs HRW over the attachments that earlier faults leave
  working. It can differ from the real forwarder only while an election is in progress, while a
  restarted switch catches up, or when a partition separates reflectors from each other.
- `rand.Zipf` needs an exponent above 1 and the scenarios use 0.8, so the sampler inverts the
  continuous distribution.

## Probes

The first draft sent two random flows per link and direction. With 4 links, all 8 inbound flows miss
the faulted link with probability 0.75^8 = 10%, and the fault then reports no outage. The plan now
searches for a source port that hashes to each link, so 5 flows cover 4 links.

A broadcast probe costs as many copies as its tenant segment has racks. Even the smallest reference
segments have dozens, so a fault gets one broadcast flow at full size.
