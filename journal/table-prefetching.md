# Cold table lookups

## Problem

A switch wakes with cold caches and a cold TLB, and applies about 8 moves at the reference rate and 64 at ten times that. Each lookup is a chain of dependent
loads: the map of tenant segments, the segment, its bucket, the entries. `overload.md` measured about 2 µs a lookup.

## Options

`go test ./internal/edge -run xx -bench ColdMoves -benchtime 48x`, built at each commit and run alternately, three times, on 2 cores of a loaded 32-core guest.
The unit is ns of CPU time per move, its two repeats by standby feeds included.

| commit | change | batch of 1 | of 8 | of 64 |
|---|---|---|---|---|
| 46c988f | none | 4,718-4,864 | 2,724-3,105 | 2,433-2,493 |
| abe8dbc | 32 offsets in each bucket | 4,988-5,340 | 2,903-2,918 | 2,301-2,592 |
| f069976 | that, open addressing for tenant segments, and prefetching each step for the whole batch | 4,358-4,787 | 1,171-1,296 | 809-896 |
| **95a54cf** | the same without the offsets | 4,444-5,049 | 1,204-1,309 | 842-947 |
| 4e6ecbd | later, with a filter of 1,024 recent changes instead of 512 | 3,928-6,213 | 1,170-1,380 | 766-884 |

The offsets gained nothing, by themselves or with prefetching, and were removed. Prefetching with open addressing takes 55% off a batch of 8 and 65% off one of 64. A single
move has nothing to overlap.

The three commits between abe8dbc and f069976 (9a893c4, 7855edc with plain loads, 87c2569 with the prefetch instruction) no longer compile after a rebase. So
those steps have no figures of their own here.
