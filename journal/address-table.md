# The address table

## Problem

1.08 billion entries over 1,500 switches, a 50 MB resident target of which 20 MB is the executable, and a
resynchronization that must find differences without sending equal data.

## Design

Per tenant segment, buckets of entries sorted by a hash of the MAC. The hash is a bijection on 48 bits, so
the entry stores it instead of the MAC: 24 bytes, no pointers. A bucket is also the unit of the digests.

The design's revision field was dropped. A switch that re-advertises has just probed, so it may take a new
sequence number, and a rack raises a managed VM's number when told of the winner.

## Measurements

`go test ./internal/replication/table -bench .`, 32-core AMD EPYC VM, other jobs running.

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

## Six layouts

The alternatives had been rejected on paper. Commit 37014c9 builds them in `internal/replication/table/layouts_test.go`, and 9b8d884 removes them.
The table is a switch's: 1,000 tenant segments whose sizes follow Zipf's law (0.8), about 700,000 addresses. Skewed keys follow
Zipf's law too (1.1). Every layout but the map maintains the digests, every lookup is checked, and none prefetches.

`go test ./internal/replication/table -run xx -bench Layouts -benchtime 1x -count 3`, thread CPU time in ns per address, range of three runs. The runs of one
layout were consecutive, not alternated, and two other benchmarks used other cores. Lookups vary by up to a factor of two. The sizes do not.

| layout | bytes, live / allocated | load of a copy | load in random order | get, skewed | get, uniform | move, skewed | scan in hash order |
|---|---|---|---|---|---|---|---|
| **sorted buckets** | 26.1 / 39 | 33-46 | 302-336 | 93-107 | 151-202 | 105-111 | 4 |
| open addressing, doubled at 75% | 46.1 / 92 | 85-111 | 217-287 | 66-96 | 130-181 | 74-119 | 107-121 |
| open addressing, 1.25 times at 87% | 32.6 / 165 | 169-221 | 328-466 | 77-146 | 126-300 | 73-162 | 99-148 |
| dense entries and a 4-byte index | 33.6 / 200 | 136-150 | 448-564 | 157-295 | 269-523 | 143-258 | 10-19 |
| one sorted array, bisection | 25.9 / 185 | 147-166 | 1,773-1,879 | 288-467 | 512-664 | 263-369 | 3-5 |
| Go map, no digests | 43.1 / 86 | 103-118 | 381-411 | 107-126 | 159-256 | 137-173 | 118-150 |

Open addressing has the fastest lookups, by about 30 ns in its best runs. It costs 5 MB (tight) or 14 MB (doubled) more per switch, where the
median switch has 44 of its 50 MB, and a resynchronization has to sort the tenant segment before it can send a range of hashes.
A cold start loads 1.08 billion entries, and the buckets do that about 2.5 times as fast. So the buckets stay.

Two caveats. Only the buckets use `Reserve`; the others could be sized in advance if a copy began with its count. The dense entries
were loaded in hash order, which flatters their scan.

The estimate of 31 bytes for open addressing was close. The fear of quadratic probing on a copy in hash order was unfounded once a second hash
chose the slot, but that hash is what loses the order.

A seventh variant, 32 offsets per bucket instead of interpolation, is in abe8dbc. It gained nothing, and 95a54cf removes it.
