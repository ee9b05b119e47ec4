# The forwarding rate

## Problem

A switch should forward at least 70% of the packets per core of a bare UDP relay. `BenchmarkForwarding` runs both on the real driver and loopback
sockets, in one process. The relay therefore has the same batching and segmentation offload as the switch, which makes it a strict baseline.

A datagram that passes through the kernel alone costs the relay 5 to 9 µs, and the switch's work is small beside that. When the kernel coalesces up to 64, the relay
costs 0.3 to 0.5 µs a packet (0.6 to 0.8 µs for full-size frames), and 70% leaves about 0.15 µs (0.3 µs) for everything that a switch does.

## What was tried

Thread CPU time of the switch in ns per packet, three runs each. Pairs of variants alternated on four cores, while the other pairs and two small labs used other
cores. The relay took 6,769 to 8,858, 311 to 507 and 558 to 814 in the same runs, so differences below about 20% are not resolved.

| variant | mixed sizes | coalesced, small | coalesced, full size |
|---|---|---|---|
| prefetch within a coalesced message (f069976) | 9,071-11,459 | 1,144-1,296 | 1,232-1,771 |
| the same, and adjacent payloads share an I/O vector | 9,441-10,728 | 1,073-1,217 | 1,135-1,592 |
| **prefetch across the receive batch** (4093afa) | 7,800-9,296 | 1,083-1,227 | 1,110-1,505 |
| that, and 5 entries prefetched instead of 13 | 7,711-10,175 | 1,084-1,238 | 1,322-1,877 |
| that, and no scan of the watched tunnels (incorrect, a bound) | 7,555-8,500 | 1,107-1,247 | 1,054-1,612 |
| the first row with one destination, so without cache misses (a bound) | 7,412-8,779 | 677-813 | 903-1,186 |

Only the prefetch across the batch was kept. In the three pairs of mixed runs it took 22% less, 2% more and 18% less than the first row. The kernel's work between
two batches evicts the table, so uncoalesced traffic has cold lookups too. The other two changes are a few lines each and were not committed.

With mixed sizes the switch sometimes beats the relay. The likely cause, not confirmed, is that a slower reader finds larger batches and wakes less often.

## Why coalesced traffic misses 70%

The profile of the small case is flat: prefetching 11% of the process, the bucket search 5%, the indexes of racks and tenant segments 8%, the scan of watched tunnels 4%, and no other function
of the switch above 2.5%. Even without a cache miss the switch reaches only 52% to 57% of the relay with small frames, and 59% to 71% with full-size ones. So no table layout
or prefetching can meet the target.

What remains is a flow cache, which skips decoding, learning and path selection. It was not built. Every record, attachment, echo and link change would have to invalidate it, and a
missed invalidation forwards to a stale rack. A cache that lives for one receive batch is safe, but hits only on repeats within the batch.

## A flow cache

The objection to a cache was invalidation. A tenant segment's digest changes with every record, so an entry can hold the digest and validate itself. A version per rack does the same for the next hop.

CPU time per packet in ns, coalesced small frames. The variants of one column alternated. The host was shared and about half as fast as on other days, and the relay took 450 to 540 in the minutes before.

| variant | three runs | five runs |
|---|---|---|
| 90d6f8c | 1,083-1,217 | 1,133-1,246 |
| watched tunnels scanned less often, and more stages of prefetching | 971-1,094 | 925-1,172 |
| that, and a cache of 4,096 address lookups | 975-1,155 | |
| a cache of 4,096 whole decisions, without invalidation of paths (incorrect, a bound) | 726-795 | |
| the same with 32,768 | 701-825 | |
| no lookup at all: decode, hash, encode and send (a bound) | 515-527 | |
| a cache of 4,096 pairs of MACs, with path selection for each frame | | 794-1,076 |
| **the same with 16,384** | | 718-924 |

Caching single addresses gained nothing: a hot entry is in the processor's cache anyway, and the cost is the number of steps. The kept cache skips the index of tenant segments, both searches, the index of
racks and the rendezvous hash. It still reads the link, the tunnel and any path search for each frame, so no later change of that logic can be bypassed. A property test compares a switch with and without it.

The benchmark repeats 32,768 datagrams, so its flows fit the larger cache. Traffic with more flows gains less, and a miss costs one more lookup than before. A switch takes the 1 MiB only
after 32,768 insertions within a second, and otherwise has 1 KiB.

Three alternating runs with nothing else on the machine, as shares of the relay in the same run:

| | 90d6f8c | with the cache |
|---|---|---|
| coalesced, 106 bytes | 28%, 31%, 30% | 41%, 44%, 44% |
| coalesced, 1,392 bytes | 49%, 41%, 44% | 58%, 82%, 65% |

**The target is still missed.** The profile with 4,096 entries had, per small packet: 316 ns in system calls, 246 in prefetching (mostly for the misses), 300 in handling the frame, of which 64 encode and
queue it and 42 hash it, and 44 in the scan of tunnels, whose pause was lengthened afterwards. Even the incorrect cache of whole decisions reaches only about 65% with small frames.
