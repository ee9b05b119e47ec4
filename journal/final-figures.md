# The figures of release 0.4

Raw results behind [the manual's page](../docs/performance.md). Each section had a fresh KVM guest with 32 AMD EPYC cores, whose memory was touched before the first run.
Steal time is in CPU-seconds over the whole run. A distribution is p50 / p99 / max.

## Reflectors, overload and migration, at 8af4ff25

Seeds 8501 to 8503. The first two tables ran at the same time, on disjoint CPUs apart from the clients' four, with no steal time.

| 16 clients | load, s | move, ms | storm: move, ms | storm: withdrawal p99, ms | CPU: load, moves, storm, s | RSS, MiB | tables |
|---|---|---|---|---|---|---|---|
| evpn | 0.32 | 0.4 / 0.7 / 10.9 | 0.4 / 7.1 / 20.8 | 8.1 | 0.47, 0.53, 0.68 | 90 | correct |
| FRR 8.4.4 | 4.01 | 27.2 / 52.2 / 53.1 | 44 / 779 / 833 | 2,753 | 4.43, 0.45, 4.08 | 553 | 180 routes fewer than expected |
| evpn | 0.28 | 0.3 / 0.6 / 3.2 | 0.3 / 4.0 / 10.4 | 3.3 | 0.37, 0.46, 0.60 | 91 | correct |
| FRR | 3.40 | 27.1 / 52.0 / 53.9 | 41 / 618 / 664 | 2,519 | 3.89, 0.39, 3.35 | 448 | 972 fewer |
| evpn | 0.26 | 0.3 / 2.3 / 10.8 | 0.3 / 3.0 / 6.0 | 6.3 | 0.35, 0.44, 0.53 | 91 | correct |
| FRR | 3.66 | 27.1 / 52.1 / 52.9 | 43 / 654 / 702 | 2,654 | 4.18, 0.39, 3.78 | 484 | 1,560 fewer |

GoBGP 3.10.0 had delivered 336,705, 363,989 and 329,730 of 3,000,750 routes after 60 s. BIRD and GoBGP 4 were not built.

| 3 cores, 4,096 slots per rack process | `recovery_s` | late moves | late failovers | late broadcasts | false detections |
|---|---|---|---|---|---|
| `evacuation-collapse` | 6.1, 4.8, 5.9 | 61,839, 61,150, 68,236 | 0 | 0 | 500, 668, 1,212 |
| `reflector-outage-backlog` | 10.8, 8.9, 10.0 | 30,910, 24,596, 42,136 | 15, 11, 12 | 7, 0, 17 | 4, 0, 41 |

The late failovers were new, and led to [the return to 1,024 slots](tenant-bursts.md).

The next three ran at the same time, with 28 s of steal time in 205 s.

- `peerbench` with 125 clients on 12 cores: load 3.87, 3.92 and 3.79 s; storm's move p99 116, 168 and 24 ms, and its withdrawal p99 106, 121 and 30 ms. The tables were correct.
- `BenchmarkTableSize`: 1.8 million addresses loaded in 6.0, 6.4 and 5.5 s, and restarted in 2.3, 2.7 and 2.5 s. 18 million took 48.5 and 5.0 s once, and twice exceeded the 70 s that the run allowed.
- `TestMigrationBesideFRR`: the manual's table. No packet was duplicated. The 22 to 25 packets lost without a pause were 0 to 2 in `earlier-figures.md`; the change is not traced.

## Single runs, at 10c68de0

This commit has 4,096 slots per rack process, which the release does not.

| scenario, seed | violations | false detections | `move_ms` | `withdrawal_ms`, `outage_ms` max | `resync_s` max | cold start, s | cores | steal time |
|---|---|---|---|---|---|---|---|---|
| `bilvane-routed`, 8511 | **no verdict:** exit status 2 within 264 s. Only the end of a reflector's log was kept | | | | | | | 737 |
| `bilvane` with `tls: true`, 8512 | 99 late moves, 68 late broadcasts, 1 late withdrawal, 1 final mismatch | 27,871 | 139 / 846 / 1,250 | 550, 275 | 7.3 | 54 | 25.2 | 108 |
| `evacuation`, 8513 | 457 late moves, 1 final mismatch | 69 | 216 / 796 / 2,016 | 346, 174 | 10.2 | 47 | 21.9 | 18 |
| `site-outages`, 8514 | 39 late moves, 84 late withdrawals, 1 final mismatch | 552 | 84 / 608 / 11,328 | 583, 248 | 10.0 | 50 | 22.7 | 63 |
| `capacity` at 6,000 moves/s, 8515 | 1 final mismatch | 3 | 230 / 320 / 658 | 353, 121 | 5.7 | 35 | 26.0 | 0 |
| the same, 8516 | 3 final mismatches | 3 | 234 / 327 / 572 | 342, 220 | 6.0 | 36 | 26.4 | 1 |

**Every run with a verdict had a final mismatch.** In the last four, the first example was a switch whose checkpoint had a tenant segment that its log had dropped. Commit 1f128359 had split the lab's checkpoint into parts of 262,144 addresses.
A switch can leave a tenant segment between two parts, and the checker compared all parts with the log at the last one.

The mismatch with TLS is another: rack 1718 got a final broadcast from a switch that was not its designated forwarder. A false detection during the final flows would explain it, which is not verified.

Afterwards, without steal time:

- `peerbench` with 125 clients, alone: load 2.94, 2.91 and 2.94 s; move p99 2.8, 2.7 and 2.4 ms; storm's move p99 9.9, 13.3 and 12.2 ms, and its withdrawal p99 14.8, 19.3 and 21.0 ms; 460, 446 and 468 MiB.
- `TestMigrationBesideFRR` on 8 cores, once: blackout p50 112.2 ms for FRR, 4.4 prepared and 2.5 paused; 1,543, 15 and 0 packets lost.

| `BenchmarkTableSize`: wall / CPU s, peak MiB | load | restart | serve |
|---|---|---|---|
| 1.8 million | 4.59 / 6.76, 421 | 1.55 / 1.70, 145 | 0.59 / 0.63, 147 |
| 18 million | 34.95 / 47.15, 1,810 | 3.93 / 4.39, 898 | 1.08 / 1.18, 948 |
| 1.8 million | 3.70 / 4.82, 412 | 1.40 / 1.56, 145 | 0.54 / 0.58, 144 |
| 18 million | 34.12 / 45.25, 1,800 | 3.89 / 4.29, 913 | 1.01 / 1.10, 942 |
| 1.8 million | 3.83 / 5.28, 432 | 1.37 / 1.50, 142 | 0.56 / 0.60, 144 |
| 18 million | 34.37 / 46.21, 1,801 | 3.96 / 4.41, 900 | 1.07 / 1.18, 954 |

## The release, at 95cb3c3e

`scenarios/bilvane.yaml`, alternately with d932909, in run order and without a warm-up. **The host was contended,** and unequally within the last two pairs.
Later commits changed `replication/replica` and `ops/operator`, and were not measured.

| seed | commit | steal time | violations | false detections | `move_ms` | `move_during_resync_ms` | `move_blackout_ms` | `withdrawal_ms`, `outage_ms` max | `resync_s` max | `forwarding_s` | cold start, s | RSS: switch, reflector, MB | cores |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 8521 | d932909 | 409 | 3 late moves, 2 late withdrawals | 2,449 | 93 / 592 / 1,211 | 166 / 783 / 1,059 | 46 / 459 / 1,712 | 772, 345 | 5.4 | 0.74 | 42.7 | 54.6, 204 | 19.5 |
| 8521 | 95cb3c3e | 406 | 0 | 49 | 71 / 241 / 429 | 117 / 316 / 429 | 22 / 113 / 1,721 | 435, 134 | 4.7 | 2.37 | 56.8 | 59.8, 224 | 20.3 |
| 8522 | d932909 | 174 | 0 | 14 | 58 / 128 / 297 | 62 / 214 / 297 | 11 / 35 / 89 | 206, 58 | 4.4 | 0.55 | 51.2 | 54.4, 204 | 17.8 |
| 8522 | 95cb3c3e | 5 | 0 | 0 | 57 / 123 / 334 | 61 / 149 / 218 | 11 / 74 / 149 | 121, 111 | 4.3 | 2.07 | 41.4 | 59.7, 223 | 18.2 |
| 8523 | d932909 | 81 | 0 | 0 | 57 / 119 / 430 | 56 / 100 / 128 | 10 / 98 / 110 | 141, 66 | 4.3 | 0.54 | 44.7 | 54.5, 205 | 17.9 |
| 8523 | 95cb3c3e | 130 | 0 | 332 | 61 / 177 / 450 | 86 / 214 / 287 | 13 / 99 / 310 | 117, 67 | 4.5 | 2.23 | 44.3 | 59.8, 222 | 19.9 |

The one quiet run of the release has a move p99 of 123 ms, where [9e83c425 had 84 to 91](feed-interval.md#result) on another guest. One run cannot tell whether the host or the later commits cause that.

Single runs followed. The last three repeat the seeds of the runs at 10c68de0, and have no mismatch with [the checkpoint in one part](bugs/checkpoint-in-parts-is-not-atomic.md). `site-outages` was not repeated.

| scenario, seed | violations | false detections | `move_ms` | `withdrawal_ms`, `outage_ms` max | `resync_s` max | cold start, s | cores | steal time |
|---|---|---|---|---|---|---|---|---|
| `bilvane-routed`, 8531 | **no verdict:** exit status 2 after 170 s | | | | | | | 65 |
| `capacity` at 6,000 moves/s, 8516 | 0 | 438 | 235 / 352 / 971 | 316, 157 | 5.4 | 36 | 26.3 | 1 |
| `bilvane` with `tls: true`, 8512 | 0 | 2,503 | 60 / 147 / 383 | 215, 94 | 4.5 | 41 | 21.6 | 1 |
| `evacuation`, 8513 | 0 | 20 | 175 / 270 / 419 | 133, 65 | 6.5 | 35 | 18.3 | 1 |

Of the routed run only the last lines were kept, without the error: the log of switch-157, with links down despite their carrier, and suspended sessions. **The cause is not traced.**

The six runs on 3 cores each ran at the same time, with the seeds 8501 to 8503 and no steal time. They had only late moves.

| scenario | `recovery_s` | late moves | false detections |
|---|---|---|---|
| `evacuation-collapse` | 5.39, 4.53, 4.74 | 62,879, 61,758, 60,851 | 510, 366, 228 |
| `reflector-outage-backlog` | 6.40, 6.67, 6.38 | 24,266, 24,850, 24,640 | 0, 2, 1 |

## The routed fabric

A third run of `scenarios/bilvane-routed.yaml` converged with 80 GB in use. From about the reflector's restart it grew to 125 of 128 GB, until a timeout ended it after 210 s.
Which role grows is unknown, and so is whether memory also ended the two earlier runs. Sample each role's RSS first.

Two regressions are not traced either: 15 prepared migrations without a pause lose 15 to 25 packets where they lost 0 to 2, and serving 1.8 million addresses takes 0.56 s where it took 0.08 to 0.14.

All three routed runs had `cross_network_pps: 20`, which had been added to that scenario. The line is removed again, because the workload of a scenario must not change. The scenario has not run without it.
