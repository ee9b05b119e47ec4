# The address table

## Problem

1.08 billion entries over 1,500 switches, a 50 MB resident target of which 20 MB is the executable, and a
resynchronization that must find differences without sending equal data.

## Design

Per tenant segment, buckets of entries sorted by a hash of the MAC. The hash is a bijection on 48 bits, so
the entry stores it instead of the MAC: 24 bytes, no pointers. A bucket is also the unit of the digests.

Open addressing was rejected on paper, not built: it needs about 31 bytes an entry at usable load factors, rehashes a
68,000-entry tenant segment at once, and is quadratic when a copy arrives in hash order.

The design's revision field was dropped. A switch that re-advertises has just probed, so it may take a new
sequence number, and a rack raises a managed VM's number when told of the winner.

## Measurements

`go test ./internal/table -bench .`, 32-core AMD EPYC VM, other jobs running.

| | ns per record | bytes per record |
|---|---|---|
| 68,000 records in hash order, buckets reserved | 47 to 52 | 26.1 |
| the same in random order | 224 to 299 | 27.1 |
| lookup among 718,000 | 185 (223 to 323 before the change below) | |

The profile is cache and TLB misses. Testing a bucket's last entry first, for appends, cost a miss on every lookup; now
only a mostly empty bucket does it.

**A wrong guess:** that only empty buckets need reserving. At a cold start a switch already holds its own racks' addresses,
scattered over all buckets, so nothing was reserved and each bucket grew through about 25 reallocations.
`growslice` and the collector then took 4.4 of the switches' 18 cores; reserving any bucket that will double left 1.5.
