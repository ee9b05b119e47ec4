# A recovery transfers what differs

## Problem

At the target an empty reflector sent 60 to 120 million records to peers that had them (`where-the-time-goes.md`). Three causes were measured on one machine:

1. **A differing bucket was sent whole.** A Subscribe has at most 4,096 digests, so a bucket of the largest tenant segment has 366 records. Rewinding the log explains a difference only if the
   requester is behind, by at most 1,024 logged changes. A smaller tenant segment costs about 70 records per change.
2. **A suspension or a lost session gave a load to a second reflector, while the first continued.** After a lost session the repeated request also bypassed the rule of one source at a time.
3. **Every switch's partial table was pulled whole,** because none of its digests can equal a reflector's. I had expected the first cause to dominate. In a timed simulation of 8 reflectors and
   400,000 addresses, with the empty one at a fifth of the speed, it received 400,000 bulk records from the mesh and 1,260,000 from its 12 switches.

## Finer digests

The answer to a differing bucket of n records is the digests of about √n parts. The requester asks for the differing parts, with one digest per record or two. Neither end keeps state: the entry that ends a
tenant segment travels there and back, and SegmentsComplete follows its return. That costs one round trip, so a requester permits it only if its table's records, times its pulls from that peer, exceed 2,048, and
it has an eighth of the offered count. Switches do not take part.

`BenchmarkComparison`: two reflectors with 1.5 million addresses, one without the latest changes, which no log has. One run each, on a busy host.

| changes | records in each direction, before | after | kB in all, before | after | ms of both, before | after |
|---|---|---|---|---|---|---|
| 100 | 36,302 | 225 | 476 | 124 | 43 | 30 |
| 750 | 249,270 | 1,819 | 2,875 | 485 | 257 | 71 |
| 3,750 | 911,348 | 9,002 | 10,334 | 1,887 | 913 | 77 |
| 100,000 | 1,499,998 | 223,674 | 16,965 | 18,119 | 535 | 552 |

So it breaks even when 7% of the records differ, where every bucket does.

**Set reconciliation was computed, and not built.** An invertible Bloom lookup table needs about 1.35 cells of 20 bytes per element, and a changed record is two elements: 200 kB in each direction for 3,750 changes, against 940.
But each end must insert every record of the differing buckets into 3 or 4 cells, where the digests hash it once or twice, and the loop's time is what is scarce. It also needs an estimate of the difference, which saturates
once all 4,096 buckets differ, and a fallback for a failed decoding. Keeping one up to date instead would add 3 or 4 cache misses to every merge.

**Neither can tell which end is ahead,** so the one that is behind still sends 2.4 records per change. Omitting its offers needs a proof that the peer has flushed each reflector that this one has pulled from,
in the same incarnation. That touches every rule of rounds and of collection, for the last 1% of the former cost.

## An interrupted load

A request for more than a sixteenth of `PullWindow` stays with a suspended reflector until that is silent or skipped. Smaller ones move at once, as before. After a lost session the offer waits again like any other,
and the next request has the digests of what has arrived. `TestInterruptedLoadIsNotRepeated` received 151,517 records for 100,000 without the second rule.

Canceling the first answer was rejected: the socket buffers of a slow receiver hold several hundred thousand records, which each handover would repeat.

## The offers of 47 reflectors

Each offers an empty reflector all 100,000 tenant segments of the target, and each offer became an entry of a map, then a waiter, and was then found to be covered. `BenchmarkEmptyReflector` has that shape with a tenth of
the addresses. The empty replica took 5.1 and 5.7 s, of which the records were about 0.3. Now a large offer to a recovering reflector stays in a list as it has arrived, and is examined only with credit to request it. One whose table another
peer is sending goes to the end of the list once. That takes 0.85 s, in two runs.

Waiting at the head of the list was rejected on paper: the reflectors list their tenant segments in different orders, so each would stop after about 20 offers per round trip.
The window is now shared by the whole mesh. With 16 shares the first 16 peers of the configuration kept it, however distant.

## Partial tables

A switch knows which of its reflectors hold a whole import. It names one in a DelegatedOffer, with its incarnation, and sends the pending changes that this one lacks. The receiver flushes that reflector by a direct marker,
sent after the offer has arrived, and the switch's own marker takes effect only then. If the holder is lost, silent or another incarnation, or a scoped round needs the table, it is pulled as before.

| option | why not |
|---|---|
| Trust the list of flushed reflectors in the Marker | the holder may have got a record after that flush |
| Compare the records of the switch's racks | the reflector must collect and hash them, which costs as much as merging the copy |
| A digest per rack | under load nearly every large rack has a change in flight |

In the timed simulation the reflector then served after 2.3 s, with no copy from a switch. But its own answers to those switches followed, and three more causes made it copy up to 620,000 records afterwards:

- **An answer's record revoked every other holder,** although it was only in flight from them. In a partial table it is now a pending change.
- **A partial answer took 1.3 µs per key,** or 3 on processes, in steps of 35,000 keys, which suspended its sessions. The key filter is now a set whose slots are prefetched, as are the records, and
  those of the switch's racks are collected once. `BenchmarkPartialAnswer`: 1,338 and then 529 ns. Keeping the records of a switch's own racks out of its filter would save most of the rest, but each change
  would then need its former rack and the other owners of its IP.
- **A copy included every left table,** and their union was rebuilt for each chunk after any change. A switch stalled for about 1 s. An offer now adds the digests of the parts, an answer builds the union once, and both omit
  a left table that the reflector or one that it has flushed holds.

With those the reflector received 1.0 times the table, served after 1.2 s, and suspended no session.

At the end of a cold start, each table that had been whole was reduced and compared again with every reflector. For a switch of large racks that took over 100 ms, to drop a few thousand of 130,000 records, and failed its links.
A table is now reduced only if more than an eighth of it is of other racks.

**What remains:** a comparison confirms a holder only if no change is in flight. So a partial table that was last compared under load may have none, and is then pulled whole.

## The merges of a cold start

A streamed address costs a reflector's process about 4 µs, and its loop 2.2, against 0.55 in a copy, which is in hash order. The profile is flat: the table 33%, the store 27%, the collector 12%, system calls 10%.
Prefetching the entries that an insertion moves, and its slot in the index of IPs, gained nothing in `BenchmarkColdStart`: 1,133 and 1,140 ns without, 1,211 and 1,281 with it (`ablations/insertion-prefetch.patch`).
About 1.4 reflectors send each new address to the mesh, because a standby one has it from the switch first. A repeat costs only a lookup.

## Results

"After" also has the damping of mesh sessions and the filters that outlast a session, so these rows isolate nothing.

| the empty reflector at a fifth of the speed, 400,000 addresses, three new seeds | before | after |
|---|---|---|
| bulk records from the mesh | 969,000; 939,000; 1,109,000 | 400,300 in each |
| bulk records from its switches | 1,220,000; 976,000; 1,354,000 | 926; 812; 439 |
| bulk records that it sent to the mesh | 158,000; 178,000; 45,000 | 788; 855; 1,180 |
| seconds until it served | 10.5; 9.3; 13.4 | 1.0; 1.1; 0.8 |
| suspended sessions | 165; 187; 180 | 38; 27; 68 |

The cold start of 12 reflectors with 1.6 million addresses in two tenant segments, on 8 cores, did not end in 100 s before. With finer digests alone it did not either. It took 41 s with the delegated offers and the backlog, in one of two runs:
the other had [a crawling rack process](bugs/cold-start-crawls-after-lost-announcements.md). Three runs then took 23 to 29 s, but switches that reduced their tables failed links during the lab's first checkpoint. The last two runs took 28 and 26 s, without a violation.

A fifth of the target's addresses on 24 reflectors and 16 cores started in 32 s. Its empty reflector served after 1.5 s, and there was no violation.
