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
