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

## Partial answers

The switch ignores a change that precedes the record of its key, so an answer must be that of one instant.

| option | why not |
|---|---|
| Send the answer in parts | the switch would have to keep every change meanwhile, which changes the protocol |
| Let the table update each unfinished copy | every end of a session or request must unregister it, and each merge pays |
| Catch up from the log | it lacks collections and the changes of a burst |
| Scan the whole table in steps | about 12 ms for 1.5 million records by estimate, however few are selected |
| **Copy in steps, find the changed buckets by their digests, and send at the last step** | chosen. The table knows of no copy |

Each step compares all digests, and not only the last: a record that is created, copied and collected leaves the first digests (`TestSubsetOmitsARecordThatExistedOnlyDuringItsBuild`).
An answer of one step reads none. `BenchmarkPartialAnswer` has the same total cost: 386, 369 and 302 ns a key before, and 370, 264 and 338 after.
On demand the filter starts with the copy, so the answer stays partial even if the table shrinks below the threshold meanwhile.

## Further changes

These are single runs on a busy EPYC VM, with the stack samples of steps above 8 ms. "Under 8" means that the step was no longer listed.

| step | before, ms | change | after |
|---|---|---|---|
| a partial answer | 33 to 35 | see above | 11 |
| the commit of a fill | 50 to 83 | it merges only the records that differ, and the copy indexes the local racks as it grows | under 8 |
| a table splits at 786,432 records | 23 | the halves share an array, and each later insertion copies one bucket | 11 |
| a sweep | 33 | only the buckets whose digests differ | under 20 |
| a collection in a table of 1.5 million | 21 | 65,536 records per step | under 20 |
| a reflector counts a restored table | 17 to 34 | a direct-mapped cache of the racks | under 14 |
| the filter of all keys takes its 24 MB | 26 to 129, all page faults | 3 pages per 64 keys before it is used | under 10 |
| a reflector's restart, on a switch of 100,000 tenant segments | 48 to 142 | one pass over the pending changes, instead of a search per import | under 8 |
| that switch sorts its tenant segments | 24 to 31 | a radix sort | 12 |
| it requests them | 24 | 2,048 per step | under 13 |
| it ages them | 33 | 4,096 per step | under 13 |
| a reflector subscribes and unsubscribes it | 21 to 25 | `import: all` needs no entry in the index of recipients | under 14 |
| a reflector offers it every tenant segment | 41 | one buffer of one message, a prefetch, and one such switch per step | 16 to 23 |
| a switch of 150,000 addresses commits joins and resolves keys | 48 | 32,768 records and 512 keys per step | 20 to 23 |

A lower `OutputBudget` was not tried: a flush that it postpones also waits for the next pause of the feeds, which would delay moves at a high rate.

## Results

The longest step in ms, with four cases at once on 4 cores of a busy EPYC VM. "Before" is one run, and "after" three.

| limit | switch before | after | reflector before | after |
|---|---|---|---|---|
| 1.8 million addresses in 9,000 tenant segments, 150,000 per switch | 26 | 20.1, 20.5, 23 | 9 | 17, 9, 17 |
| a tenant segment of 1.5 million, 62,500 per switch | 83 | 21, 21, 20.3 | 35 | 8, 8, 10 |
| the same with `import: on_demand` | 6 | 19, 15, 15 | 33 | 10, 9, 9 |
| 100,000 tenant segments with `import: all` | 20.3 | 9, 10, 12 | 33 | 16, 23, 19 |
| 65,000 addresses in a rack | 11 | 5, 6, 5 | 3 | 2, 2, 2 |
| 1,024 subnets of 8 gateways in a network | 3 | 2, 4, 4 | 3 | 3, 4, 5 |
| 1,048,576 prefixes in a rack | 5 | 9, 2, 4 | 4 | 5, 7, 4 |

So the aim is met at four of the seven limits, and missed by up to 3 ms at the others.
The longest step of the on-demand switch has grown. Its samples are in aging, whose order has changed since.
A rack process usually takes under 11 ms. In some runs the insertion of a VM took 21 to 57 ms. That is not traced; those runs also had the slow page faults of the filter.

## What remains

- Aging lists all local addresses of one tenant segment in one step: 21 ms for 62,500.
- The end of a join or of a batch of lookups reviews every task that waits in that tenant segment.
- A reflector offers a switch all of its tenant segments in one step, and lists those of its racks.
- The last step of a partial answer finds the bindings, and encodes the records that differ. Both are linear in the answer, and no case of the benchmark has bindings.
  The commit of a fill still makes one lookup per resolved key.
- The whole `import-all.yaml` on 8 cores had 611 false detections and one late move, against 1,047, 37 missed deadlines and 60 final mismatches with only the first slices. It was not run again.
  After the loss of a reflector each of the 40 switches needs about 100 ms of CPU time to offer its tenant segments to the others, all at once.
  In the simulator, with 4 switches, 13,000 or 52,000 of the 90,000 were unconfirmed at that loss without any outstanding request. By reading, that is left from the cold start: a repair from one reflector revokes the others' confirmations,
  and nothing compares them again while the mesh is complete. A slow comparison in the background would end those offers. The reflector that restarts empty is offered all 90,000 in any case.
