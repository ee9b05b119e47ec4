# Slowing down instead of collapsing

## Problem

At 6,000 moves/s the reference fabric had a move p99 of 9 to 14 s, and a restarted reflector needed 44 s. Unless noted, the runs below are of the reference topology with 28 s of load,
an empty reflector restart at 8 s and a killed switch at 11 s. Each is a single run. Guest A is shared, with other work stopped; guest B is a fresh one for each group of runs.

The first profile, at 90d6f8c on guest A, had 15.8 cores in switches and 10.0 in reflectors. **No reflector parked once during the load.** A process that is always runnable gets its share of a core beside
about 25 runnable switches, which was a third. So the mesh's sockets filled, and every move waited in them.

| reflectors | cores | switches | cores |
|---|---|---|---|
| finding that a relay is a repeat: `search`, the map of tenant segments, `Reserve` | 2.8 | merging changes and their repeats | 5.3 |
| queueing and encoding for switches | 1.3 | datagrams, with their handlers | 4.1 |
| the store | 0.6 | parking and waking | 1.6 |

The filter of recent changes had 1,024 slots, which is 0.16 s at that rate, and a repeat comes 0.1 to 0.5 s later even without lag.

## Changes

| changes, in order | guest | moves/s | move p50 / p99, ms | late moves | reflector restart, s |
|---|---|---|---|---|---|
| none, with the 60 s of the reference scenario | A | 6,000 | 3,620 / 13,766 | 399,595 | 44.8 |
| a filter that grows with the rate; fewer retries of reclaims and announcements on a saturated host | B | 4,000 | 102 / 281 | 0 | 9.3 |
| and paced switches; the first run on that guest, with 0.3 cores of steal time | B | 4,000 | 168 / 400 | 83 | 12.5 |
| the same | A | 6,000 | 1,331 / 5,541 | 233,851 | 20.9 |
| and withheld relays, and joins that no longer wait for the mesh, **without** pacing; the first run on that guest | B | 6,000 | 457 / 2,154 | 73,294 | 19.2 |
| the same with pacing | B | 6,000 | 195 / 483 | 0 | 18.0 |
| the same | B | 4,000 | 92 / 270 | 0 | 8.7 |

The first run on a guest is usually the slower one, so each comparison of pacing is biased: against it at 4,000, and for it at 6,000.

- **The larger filter was not enough.** Under a lag of 1 to 2 s it still missed, and a version that arrives already superseded is never added. Prefetching for repeats took 1.0 of the reflectors' cores, and 0.2 once relays were withheld.
- **Pacing** cut one switch's wake-ups from 57 to 32 a second, and the median run queue from about 680 to 430 threads. Its signal is the run queue, read only after a late wake-up.
  Sleeping in a system call would keep Go's monitor thread awake (`wake-up-cost.md`), so the loop parks on its timerfd instead of its epoll instance.
- **Prefetching the tail of each switch's queue** changed nothing: `enqueueForClient` took 0.6 cores with it, and 0.6 in the first profile. Not kept.

## Not built

Standby feeds repeat every change twice. Pausing them at a high rate would save about 1.4 cores in reflectors and 1.5 in switches, by estimate. But each failover would then need a replay and a
comparison, at the time when the host can least afford them.

One run on a guest with 6.5 cores of steal time, with only the first row of changes, needed 316 s to start and had a p50 of 18 s. It ended with 15.7 million final mismatches; the example that I read arrived 5 s after the check.

## With all eight faults and 60 s

| moves/s | commit | result |
|---|---|---|
| 4,000 | d55737c | no violation, p99 232 ms. At 4e6ecbd it was 343 ms |
| 5,000 | 5af368a | 5,690 late moves, the first at 38 s. The median was 120 to 170 ms in the first 20 s, and reached 569 ms at 42 s |
| 6,000 | 5af368a | no result: the lab had not returned after 360 s. The load had ended, so probably its check was slow |

**An untested guess** about the second row: from 30 s on, switches leave tenant segments several times a second, and each leave clears the filter of repeats. Clearing it only when a
left tenant segment is joined again would keep it useful. The pauses of a large rack's switch fall in the same seconds.

Two runs of d55737c on guest A had no result. Other work held its cores (the floor's p99 was about 3 s), the starts took over 200 s, and my time limit ended them.
