# Margin in the reference fabric

Two 32-core guests were used. The first is shared with other work, which was stopped for each run, and its host was busy: the released commit 64697b7 took 21.7 cores
on it, against 16 to 18 some hours earlier. The second was quieter. Figures are from single runs on the first unless they say otherwise.

## Problem

Commit 2b84caf failed the reference scenario in three runs, with 87, 223 and 93 violations, and passed one with TLS. 150 commits had had no full-size run.

**A wrong guess:** that they had made the steady state more expensive. It took 21.5 to 22.4 cores, against 21.7 for 64697b7, which passed its one run.

## Every switch collected its tombstones at once

Each monitored run had one burst in which the run queue reached 1,400 to 1,500 and the switches' user time rose by 2 cores for 5 s. **A second wrong guess** was the 30 s hold-down of
tenant segments, because it came 30 to 35 s into the load in several runs. A profile of those seconds found nothing: in that run it came at 42 to 47 s. The logs put it at a multiple of 150 s of the wall clock,
where the collection horizon advances. Every switch then unpacked nearly its whole table, to delete nothing. The runs had started about 150 s apart. The burst itself was never profiled.

| option | result |
|---|---|
| An index of tombstones | Estimated at 1,500 cold deletions per switch in a long run, still all at once. Not built. |
| Collecting in steps | Digests would differ for longer, in a state that no reflector has. Not built. |
| **A random delay of up to 10 µs per address, and a scan that unpacks only buckets with tombstones** (d548f3e) | The run queue's p99 per 5 s was at most 533 in the next reference run, which had other changes too. Small tables do not wait. |

## A restarted reflector looked like a partition

One join took 1.7 s, from the moment that the empty reflector began to serve. A reflector lists a peer once it has pulled from it, so the new one is a component of its own until the first pull ends.
Its 187 switches took it for another side, and their joins waited for it. It served all 23 pulls in turn, so all ended late.

| change | slowest move |
|---|---|
| none | 1,685 ms |
| pulls in the order of their requests (450d379), with the CPU changes below | 704 ms, still such a join |
| no join waits for a reflector that has just caught up from a complete table (bb44d6f) | 102 to 151 ms, three runs on the second guest |

## Steady state

`perf record -a -g` for 2 s at 2b84caf, in cores:

| switches | 11.7 | reflectors | 6.8 | rack processes | 3.2 |
|---|---|---|---|---|---|
| sending datagrams | 3.1 | TCP writes | 1.9 | sending datagrams | 1.0 |
| parking and waking in Go's poller | 2.5 | reading and merging streams | 1.1 | receiving datagrams | 0.7 |
| receiving datagrams | 2.0 | `Advance` | 1.1 | `Advance` | 0.5 |
| reading and merging streams | 1.6 | receiving datagrams | 0.5 | drawing the traffic | 0.3 |
| `Advance` | 1.2 | | | | |

A switch wakes about 50 times a second. Functions of a few instructions take 0.1 cores each, which is about 1 µs a call: the cost is cache and TLB misses.

The host's drift exceeds any one of the next changes, so their own gains are from profiles. The later profile is at 1,500 moves/s.

| change | symbol | before, cores | after |
|---|---|---|---|
| visit the switches only when something may be due (450d379) | `flushGroup` | 0.29 | 0.03 |
| a list of the peers with bulk requests (450d379) | `sendBulk` | 0.11 | below 0.02 |
| a cache of peers in the emulator (817f06e) | map lookups and the emulator's `Send`, in switches | 0.41 | about 0.3 with the cache's own cost |
| a reflector filters the mesh's 22 repeats of a change (f9c51d8) | `Segment.search` in reflectors | 0.15 | below 0.02 |
| a rack process visits only the links with announcements (817f06e) | `flushAnnouncements` | 0.25 | 0.01 at 4,000 moves/s |
| the mesh pauses at high rates, and relays share its writes (6f95036) | TCP writes of reflectors | 2.1 at 1,500 moves/s | 1.6 at 4,000, with the packed encoding |

With all of these and other changes of that hour, the scenario took 19.4 cores instead of 21.5, move p99 was 96 ms instead of 250, and false detections were 0 instead of 173.

**Huge pages, not kept.** In one lab of 240 switches, `MADV_COLLAPSE` was applied to a quarter each for the text, the heap, and both. The text gained 1 to 2%, because the kernel already maps most of it that way.
The heap gained 7 to 8% of a switch's CPU time for 4 MB, which the target for RSS does not have.

## The batching policy

The second guest, the reference fabric for 17 s with its two link faults, alternately. The variants change `wakeUpCost` and `maxMoveInterval` in `internal/reflector/feed.go`.

| longest pause | runs | move p50, ms | p99, ms | cores | false detections |
|---|---|---|---|---|---|
| none | 1 | 38 | 108 | 26.3 | 15 |
| 21 ms | 2 | 37 to 38 | 54 to 59 | 16.9 to 18.2 | 0 |
| **42 ms** | 3 | 54 to 55 | 70 to 78 | 13.8 to 15.3 | 0 |
| 84 ms | 2 | 86 | 113 to 118 | 14.1 to 14.8 | 0 |

84 ms saves nothing, because BFD wakes a switch every 49 ms anyway. 21 ms is the fastest on a quiet host, for about 3 cores. 42 ms stays: on a busy host those cores are the margin
of the deadlines, and `overload.md` found 22 ms slower there.

## Move rates

| moves/s | guest | commit | result |
|---|---|---|---|
| 1,500, two faults | first | before 6f95036 | no violation, p99 140 ms, 24.0 cores |
| 4,000, five faults | second | before bb44d6f | 61,770 missed deadlines, 27.9 cores |
| 4,000, five faults | first | before bb44d6f | 71,001 missed deadlines. No move was late until the reflector restarted; p50 then peaked at 2.7 s and was falling at the end |
| 2,000, 3,000 and 4,000 | second | 4e6ecbd | no violation; p99 128, 180 and 343 ms |
| 6,000 | second | 4e6ecbd | 350,479 missed deadlines, **1,797,991 lost addresses, 839 stale overrides, 1 final mismatch** |

Whether the code or the host made 4,000 pass is not known. In the failing run on the first guest, the switches took 15.4 cores before the restart and 20.6 during it. Merging changes went from 3.3 to 5.8 of them, and frames
and relays from 1.1 to 1.7. Lagging standby feeds probably outrun the filter of recent changes. A larger filter is untried.

The wrong answers at 6,000 are **open**. The run's examples were not kept, and the check of a second run was stopped after 150 s. The lost addresses are about one whole table, and the empty reflector took 44 s to resynchronize. So a
guess is that it served before it had a table, after `sourceGrace`. I have no explanation for the stale overrides.

That guess was wrong. A run of 22 s at the same rate gave 1,799,075 lost addresses again, and this time its history was kept. The reflector caught up with 1,800,488 addresses, 4 s after its final checkpoint.
The checker drops changes that take effect after that checkpoint, but kept the moment at which the table became complete, and so judged an empty table. With that corrected, the same history has no lost address.
It still fails, with 154,597 late moves and 66,887 final mismatches. It had no stale override, so those 839 remain open.

## Missed targets

| target | measured on the second guest | what is known |
|---|---|---|
| detection to last switch, 57 to 90 ms | 110 to 128 ms for a paused switch; links and killed switches meet it | `thousand-machines.md` has a timeline and two alternatives. The first detection is a rack's or a tunnel's, 100 to 150 ms after the pause, while the withdrawal waits for the last of three reflectors and may then wait for the pause between flushes |
| move p99 during a resync, 76 ms for one seed | 80 ms | 21 ms batches would probably meet it, at the cost above |
| cold start, 45 s | 51, 35, 38 s | The first run on a guest is usually the slow one. During the tables' transfer, page faults take 6.5 of the switches' 22.7 cores, and 5.3 of those are the first touch of a page. Before it, the store takes 4.0 of the reflectors' 16 |
| switch RSS, 50 MB | 50.0 to 50.2 MB | One executable gave 49.3 MB when just built, and 45.7 MB as a copy with TLS on. A smaller lab showed 21 MB of it resident, 12 MB in huge pages |
| reflector restart with its disk, 2 s | 2.3 s, one run | Not profiled. Opening the store takes 1.4 to 1.5 s in `BenchmarkTableSize` |

## 83e89df against 4485a41

Commits 83e89df and 4485a41 ran alternately on one guest that ran nothing else, with `seed` 63001, 63002 and 63003, which no tuning has used:

```sh
sed 's/^seed: .*/seed: 63001/' scenarios/bilvane.yaml > seed.yaml
evpn lab run seed.yaml --report report.json
```

Each tree was judged by its own checker. The guest's host stole CPU time during the first two pairs, so only the third shows the speed of a free machine. A bold cell is worse than 83e89df there.
The newer lab also sends the flows of `move_blackout_ms`, which take about 1 core.

| figure | limit | 83e89df | 4485a41 | second pair | first pair |
|---|---|---|---|---|---|
| steal time, cores | | 0 | 0 | 6.6; 4.6 | 7.3; 7.9 |
| missed deadlines | 0 | 0 | 0 | 0; 96 | 10,669; 42,183 |
| final mismatches | 0 | 0 | 0 | 0; 0 | 0; 3,037,614 |
| false detections | | 0 | 0 | 1,239; 1,611 | 6,374; 8,906 |
| outage, max, ms | 500 | 188 | 60 | 297; 1,002 | 2,285; 3,767 |
| outage: carrier loss, ms | 500 | 22 | 16 | 131; 107 | 558; 322 |
| the same during a resync, ms | 500 | 29 | 24 | 147; 95 | 1,114; 2,817 |
| detection to last switch, max, ms | 500 | 56 | **102** | 409; 1,542 | 1,646; 4,656 |
| move to last switch, p50, ms | | 54 | 55 | 133; 72 | 751; 18,770 |
| p99, ms | 1,000 | 74 | **78** | 517; 662 | 2,317; 44,900 |
| p99 during a resync, ms | 1,000 | 77 | **121** | 539; 273 | 1,897; 45,760 |
| broadcast gap, max, ms | 1,000 | 160 | 50 | 320; 249 | 1,898; 3,835 |
| reflector restart, empty disk, s | 10 | 2.1 | **4.3** | 3.5; 4.6 | 22.6; never |
| switch restart, s | 10 | 0.27 | 0.23 | 2.0; 0.67 | 8.5; never |
| cold start, s | | 38 | 32 | 72; 59 | 66; 43 |
| RSS, median switch, MB | | 49.9 | **52.5** | 50.1; 52.9 | 50.0; 54.1 |
| RSS, median reflector, MB | | 246 | 202 | 248; 213 | 247; 242 |
| cores | | 14.7 | **15.8** | 18.1; 17.9 | 16.1; 18.1 |
