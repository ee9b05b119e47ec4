# The longest step of a loop

## Problem

A step of over 150 ms fails a node's links for every tenant, and on a host with five busy processes per core 30 ms of CPU time are enough. Testers (models) had found such steps one at a time.
The aim is that none exceeds 20 ms at a documented limit.

## Method

`BenchmarkLongestStep` runs the real state machines in the simulator, through a cold start, a load, a dead link, restarts with and without a disk, and a partition. It measures each call in CPU time of its thread,
and samples the stack of a long one. The nodes share a heap, so collections run between steps, and the benchmark misses them. It also misses the admin API, which has `BenchmarkLongestRouteQueryStep`, and the gateway, which has `BenchmarkRescan`.

## Changes

"Before" is one run on a busy machine.

| step | before, ms | change |
|---|---|---|
| a starting switch resolves the addresses of its racks | 42 at 65,000; 1,659 at 750,000 | 1,024 per step. Its first table waits for the last |
| the first partial answer builds the index of racks | 65 to 76 at 1.5 million | 32,768 records per step, while the request waits |
| the filter of all keys grows | 110 to 145 | it takes its final 16 MB at 65,536 keys |
| a reflector counts a restored table | 115 to 189, with the lab's history | one change per rack |
| a switch reviews, requests and offers 100,000 tenant segments | 49, 150, 71, 70 | 4,096 per step |
| it sorts them, or passes over them | 30 to 45; 20 to 38 | it sorts their keys, and passes in the order of their allocation |
| `show routes` builds the tree of a million prefixes, and filters them | about 1,000, from the cost of that tree | steps of 4,096 routes, which seek to the last prefix: 10 ms |
| the gateway rescans 1.5 million addresses | not measured | 1,024 per call: 8 ms |

A prefetch of the tenant segments in the order of their hash table gained nothing, because the loads already overlapped. The order of allocation saves the misses of the TLB.

The first fault of `scenarios/load/import-all.yaml` still caused 1,138 false detections on real processes once the steps were sliced. A quarter of a switch's CPU time was the collector, half of it in assists on the loop: 90,000 tenant segments are 40 MB of pointers,
and the headroom assumed a heap without any. With that and the order of allocation, the same run had 143, and no violation.

Any tenant's change of a prefix emptied every switch's cache of routed flows. A flow now depends on one of 1,024 counters, by its network. A change of a network or a subnet still empties all, because it can put another network in a conflict.

## Results

One run, with all cases at once on 8 cores of a busy Xeon VM. Single steps vary by a factor of two there. The longest step in ms:

| limit | switch | reflector | rack process |
|---|---|---|---|
| 1.8 million addresses in 9,000 tenant segments, 150,000 per switch | 25 | 15 | 6 |
| a tenant segment of 1.5 million, 62,500 per switch | 50 | 34 | 4 |
| the same with `import: on_demand` | 9 | 47 | 5 |
| 100,000 tenant segments with `import: all` | 25 | 30 | 3 |
| 65,000 addresses in a rack | 17 | 5 | 3 |
| 1,024 subnets of 8 gateways in a network | 4 | 4 | 1 |
| 1,048,576 prefixes in a rack | 5 | 4 | 1 |

So the aim is met at three of the seven limits, and missed by up to 2.5 times at the others.

## What remains

- A partial answer is one step of the reflector, and the commit of a fill one of the switch. Both are linear in the addresses that the switch's racks have in that tenant segment. To slice them, a change must be able to pass its key's record.
- A reflector takes over each stored tenant segment in one step, and offers a switch all of its tenant segments in one.
- A table that grows past 786,432 records by single changes splits in one step of 23 ms. A sweep compares a whole table in one.
- The whole `import-all.yaml` on 8 cores had 611 false detections and one late move, against 1,047, 37 missed deadlines and 60 final mismatches with only the slices.
  After the loss of a reflector each of the 40 switches needs about 100 ms of CPU time to offer its 90,000 tenant segments to the others, all at once. Fewer offers would end that; shorter steps do not.
