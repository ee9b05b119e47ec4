# Where the time goes at 10,000 moves a second, and batches

## Problem

At d932909 the reference fabric met its deadlines up to between 4,000 and 5,000 moves/s on 32 cores. The target is 10,000.

Profiles are from `perf record -g -e cpu-clock` over all processes. A full-size fabric did not start beside the other work of the development machine, so they come from smaller ones, and full-size figures from a guest that ran nothing else.

## Where the time goes

The machines compute: no node waits for a disk or a network, and the run queue is the only wait. 600 switches, 24 reflectors and 12 rack processes at 5,000 moves/s, with the batches below, took 11.5 cores:

| role | cores | of which |
|---|---|---|
| switches | 5.9 | merging changes and their repeats 1.4; sending datagrams, mostly BFD, 1.0; parking, waking and polling 0.9; receiving and handling datagrams 0.9; `Advance` 0.7; stream calls 0.4 |
| reflectors | 4.1 | stream calls 0.8; the store 0.6; flushing feeds 0.5, half of it for the old racks; merging 0.35; BFD 0.4; answers to joins 0.2 |
| rack processes | 1.5 | sending datagrams, with the wake-ups that they cause, 0.7; handling input 0.45 |

**The roofline.** A move has 600 importers, so 10,000 moves/s are 6 million merges a second. Each reads about 13 cache lines in 5 pages. On this guest an independent load from 4 GB takes 35 ns, and a dependent one 487 ns, because a TLB miss walks two
page tables. So a merge needs about 0.35 µs with its two repeats, or 2.1 cores. Liveness and the lab's traffic take about 10 cores at any rate, and a move's own messages about 0.35 ms, or 3.5 cores. That is about 16 cores for 10,000 moves/s, and
32 cores would carry 39,000. The merge took 2.1 to 2.3 µs at the start, and wake-ups per move as much again.

## What each change gains

| change | measured on | before | after |
|---|---|---|---|
| The feed's pause grows with the rate | µs per merge, real processes; two different small fabrics, so only roughly | 2.1 | 1.3 |
| Pending changes by open addressing with tags; all of an import's cache lines prefetched | `BenchmarkColdMoves/batch=640`, ns per move | 610 | 491 |
| The map of revisions is touched only for a revised record | share of the merges' profile, 188 switches | 20% | not profiled again |
| Reflectors and rack processes read at intervals | context switches of a rack process, a second | 1,800 to 2,200 | 300 to 550 |
| Repeats wake no switch, and its streams wait for a wake-up | context switches of a switch at 6,000 moves/s, full size | not measured | 51 to 58, as at 400 moves/s before |
| No early flush to the old racks above 1,500 changes/s | the profile above | 0.22 cores and their writes | none |

## At full size

One run each, on 32-core guests that ran nothing else. None alternated with d932909. A rate is `scenarios/capacity.yaml`, for its first 32 s and five faults unless stated. All had the slower factors of the throttle, or none.

| scenario | changes | move p50 / p99, ms | cores | violations |
|---|---|---|---|---|
| 6,000 moves/s | only the batches | 242 / 409 | 26.4 | 1 late withdrawal |
| 10,000 moves/s | only the batches | 930 / 7,466 | 30.3 | 302,305 late moves, 700 other deadlines, 8,996 final mismatches |
| 7,500 moves/s; the host stole 3.4 cores | all | 4,071 / 23,490 | 26.9 | 211,357 late moves, 27 other deadlines, and a backlog at the end |
| `evacuation.yaml` | all | 191 / 356 | 19.4 | 1 late withdrawal |
| `overload.yaml` | all | 11,690 / 47,065 | 25.1 | 670,315 late moves, 38 late broadcasts; caught up 38 s after the surge |
| `tenant-burst.yaml` | all | 1,664 / 11,241 | 24.7 | 64,309 late moves, 47 late broadcasts, and a backlog at the end |
| **6,000 moves/s, 60 s and all eight faults** | all, and the probation below | 251 / 422 | 26.9 | **none**; the longest move took 939 ms |
| 7,500 moves/s | the same | 339 / 3,285 | 29.1 | 14,703 late moves, 1 late withdrawal |
| `evacuation.yaml` | the same | 199 / 376 | 20.1 | **none** |

**10,000 moves/s are not reached.** The fabric carries about 6,000, a sixth of the roofline, and during the overload it applied about 7,000 distinct changes a second by estimate. What stands in the way:

- **CPU time.** At 6,000 moves/s the switches take 15.6 cores, the reflectors 6.8 and the rack processes 3.3, and no part of a profile but the merges exceeds a tenth.
- **The tail is a restart.** A switch that is killed while a reflector of its site recovers was withdrawn after 893 and 981 ms. A recovering reflector reads bulk input on 200 sessions, so it detects late, and its record keeps the switch reachable.
  Serving reflectors now count that record as late, as they do for a new session. The same withdrawals then took 335 and 236 ms, and 722 ms at 7,500 moves/s.
  An empty reflector takes 7.7 s at 6,000 moves/s.
- **A burst is as expensive as moves.** 20,000 creations a second in a tenant segment that all 1,500 switches import are 30 million merges a second, five times what one machine does. Streaming them saturates it, and other tenants' moves then wait for seconds,
  which they did not in the simulator while such a burst was deferred. The claim that such records are cheap was not measured before, and this run does not support it.
  `creation-burst.yaml`, with 200 switches on 12 cores, also saturates them: `create_ms` has a p99 of 2.4 s, and of 3.5 s if it lasts 3 s.

## What failed

- **A switch that reads everything every 50 ms.** It had the fewest wake-ups, 50 a second against about 100 in a small fabric, and late moves. An unmanaged VM gets a number only if it stays for the switch's delay in reading its frame plus the wait for the clock,
  and the busiest VM of the scenario moves every 10 ms. One such VM was not learned for 1.7 s. So datagrams always wake a switch, and the rack decides which need not.
- **Attachments behind the longer pause.** Past their burst of two they had waited for the next flush of moves, which became 100 ms at each of two reflectors. They now wait only for the unextended pause.
- **Huge pages for the heap** (`MADV_COLLAPSE` of its dense parts after each bulk transfer). An independent load fell from 35 to 13 ns, and the prefetching of a switch by half, which is 13% of a merge. The one full-size run did not end within 170 s.
  A page that the host has not backed costs 2.6 ms. Commit 72c8ff65 has the code.
- **A wrong guess:** that a longer pause makes a sibling claim an unmanaged VM a second time. All rounds of an announcement hash to one link, and 8,000 simulated moves had 8,501 accepted records.
- **Another:** that the lab's rack process starves BFD in a surge by running its events. It had 10% of a core, and the events a third of that. [Aging and the windows' minimum](admission-control.md#the-throttle) were the causes.

## Not built

| option | estimated gain at 10,000 moves/s | why not |
|---|---|---|
| Standby feeds with cursors alone | 2 cores | Each join compares digests with a standby reflector, which needs that one's changes first |
| Superseded changes omitted from a batch | 0.6 cores | They are 5 to 8% of the records, and the ones that are in the cache |
| One route per managed move, instead of one per link | 1 core | The rack cannot know whether its switches' reflectors are in one component |
| Fewer commits at a high rate | 0.5 cores | Later acceptances turn as many repeats into wake-ups |
| A pause of 21 ms at a low rate | none; a move p99 of about 65 ms instead of 85 | It costs 2 cores at 400 moves/s, and liveness has not become cheaper |

## A second profile

`perf record -g -e cpu-clock` of the reference fabric, offered 6,000 moves/s while other work took 11 of the 32 cores. The switches had 12.0 cores, the reflectors 5.2 and the rack processes 2.1.

| part | cores | result |
|---|---|---|
| The hosting racks of tables above 32,768 addresses: two counts behind pointers, per move and switch | 1.0 of the merges' 4.3 | The changes are buffered, and applied 1,024 at a time with prefetching, or before a broadcast |
| Prefetching for the merges | 1.1 | A second stage that predicts the entry from the one at the estimate halves the entries' cache lines. `BenchmarkColdMoves/batch=640` gave 595 and 603 ns against 601 and 641. Not kept |
| Pending changes and their repeats | 0.8 | unchanged |
| Datagrams of the switches, mostly BFD: sending, receiving and parking | 3.8 | see the liveness entries |
| A reflector's scan of its log for each switch | 0.5 | |
| The store's skip list, one insertion per tenant segment and commit | 0.4 | unchanged |

Nothing else exceeded 0.3 cores. Under overload a falsely suspected reflector makes all others ask for copies, and the switches then spend 0.4 cores on finding their own pending changes.

With these changes and the [start under joins](restart-under-joins.md), one run of `capacity.yaml` at **7,000 moves/s** with all eight faults, on a guest that ran nothing else, had a move p50 / p99 of 291 / 695 ms on 28.0 cores.
Its only violations were 3,287 late moves, nearly all in the 6 s from the reflector's kill, by the timeline. That reflector took 14.5 s to serve from an empty disk, and the longest move 16 s. The longest withdrawal took 411 ms. The gain of the buffered counts alone was not timed, and 6,000 was not repeated.
