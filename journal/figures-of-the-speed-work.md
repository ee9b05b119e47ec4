# Figures of the speed work

Every comparison at full size of a build of 0.5 with an earlier release, in the order in which they ran. No run is left out.

## Method

Each table is from one fresh KVM guest with 32 AMD EPYC cores and 128 GiB that ran nothing else, on a shared host. Both builds came from `go build -o evpn ./cmd/evpn`, and ran alternately, the older first, without a warm-up:

```sh
scripts/measure-scenario ./evpn scenarios/NAME.yaml SEED
```

The script replaces the scenario's seed, and terminates a lab after 240 s or below 10 GB of `MemAvailable`. Steal time is that of `/proc/stat` over the whole run, summed over the cores.
`resync_s`, `recovery_s` and `forwarding_s` are the worst of any fault. RSS is that of the median switch and of the median reflector. 0.4 is 2e9e2cc1, and 0.3 is d932909.

Each build ran in its own lab and was judged by its own checker, so a difference includes the changes of the lab. Since 4ff1f0ae the sender emulates the delay of a switch's streams,
since 578da397 the checker accepts a steered final broadcast, and since 868e0d32 the lab's switches run at nice 10.
Since a01f1675 their nice follows their number per reflector, from 4 to 10. That too is a change of the lab. In the tables from ca18f48e to 2698a428 it gave nice 10, and 4 in `forty-eight-sites`.
Since cec53521 they run at nice 4 again, as in 0.4: the last two tables.

## `site-outages`: 0.4 and afee4f89

| build | seed | steal, s | start, s | violations | false detections | move p50 / p99 / max, ms | `resync_s` | `recovery_s` | `forwarding_s` | RSS, MB | cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.4 | 951101 | 707 | 80.6 | 6,944 late moves, 774 late withdrawals, 4 late failovers | 4,565 | 244 / 15,760 / 18,986 | 13.44 | 14.10 | 11.52 | 60, 223 | 22.3 |
| afee4f89 | 951101 | 483 | 68.0 | 6,384 late moves, 929 late withdrawals | 2,790 | 188 / 15,601 / 17,952 | 12.37 | 13.87 | 10.38 | 64, 236 | 23.3 |
| 0.4 | 951102 | 229 | 55.6 | 68 late moves, 6 late withdrawals | 1,532 | 83 / 700 / 15,352 | 10.20 | 11.44 | 9.50 | 60, 222 | 21.2 |
| afee4f89 | 951102 | 7 | 52.4 | 252 late moves, 8 late withdrawals | 272 | 81 / 789 / 9,716 | 8.66 | 9.43 | 12.38 | 64, 237 | 21.3 |
| 0.4 | 951103 | 2 | 39.9 | 2 late moves | 74 | 80 / 401 / 1,025 | 6.04 | 7.10 | 5.69 | 60, 223 | 19.6 |
| afee4f89 | 951103 | 2 | 49.1 | 0 | 288 | 80 / 471 / 949 | 7.79 | 8.42 | 6.31 | 64, 239 | 20.4 |

The worst `resync_s`, `recovery_s` and `forwarding_s` are all of the site's restart. The heal's `recovery_s` was 2.72, 1.22 and 1.19 in 0.4, and 3.79, 1.08 and 0.83 in afee4f89.
The examples of afee4f89's late moves are 1 s after the heal, at switches of the healed site. Those of its late withdrawals follow the pause of 60 switches and the site's kill, by 524 to 698 ms.
In the one quiet pair, afee4f89 started 9 s later than 0.4, and recovered 1.3 s later from the site's restart.

## `bilvane-routed`: 0.4 and 76159859

| build | seed | steal, s | start, s | violations | false detections | move p50 / p99 / max, ms | `resync_s` | `recovery_s` | `forwarding_s` | RSS, MB | cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.4 | 951201 | 4 | 109.4 | 0 | 104 | 61 / 231 / 398 | 6.51 | 2.96 | 3.26 | 80, 259 | 21.7 |
| 76159859 | 951201 | 1 | 92.6 | 0 | 109 | 61 / 202 / 324 | 5.46 | 2.37 | 0.86 | 81, 277 | 21.1 |
| 0.4 | 951202 | 1 | 77.4 | 0 | 0 | 58 / 145 / 322 | 5.77 | 2.16 | 2.40 | 80, 266 | 20.3 |
| 76159859 | 951202 | 1 | 98.1 | 0 | 101 | 61 / 185 / 412 | 6.76 | 2.84 | 1.40 | 81, 285 | 21.3 |
| 0.4 | 951203 | 1 | 79.3 | 0 | 53 | 59 / 152 / 304 | 5.28 | 2.11 | 2.35 | 78, 264 | 20.5 |
| 76159859 | 951203 | 1 | 90.6 | 0 | 27 | 61 / 174 / 334 | 5.39 | 2.31 | 0.80 | 81, 284 | 20.8 |

0.4 did not collapse on this quiet host, so these runs do not show the repair of [the collapse](final-figures.md). All six took 85 to 88 GB of the machine's memory.
The median switch misses the goal of 75 MB, and a restarted switch that of 0.6 s. The start took 11 and 21 s longer than 0.4's in two pairs, and 17 s less in the first.

## `reflector-outages`: 0.4 and ca18f48e

| build | seed | steal, s | start, s | violations | false detections | move p50 / p99 / max, ms | `resync_s` | `recovery_s` | `forwarding_s` | RSS, MB | cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.4 | 952001 | 983 | 62.1 | 42,817 late moves, 819 late broadcasts, 6 late failovers, 5,086,628 final mismatches | 9,006 | 4,330 / 53,788 / 59,546 | 54.18 | 57.05 | | 61, 182 | 20.7 |
| ca18f48e | 952001 | 1,424 | 104.8 | 37,543 late moves, 14 late failovers | 4,371 | 1,380 / 21,720 / 26,670 | 22.47 | 29.19 | | 65, 201 | 22.2 |
| 0.4 | 952002 | 156 | 52.1 | 9,187 late moves | 611 | 61 / 8,221 / 10,798 | 7.33 | 8.41 | | 61, 185 | 18.2 |
| ca18f48e | 952002 | 1 | 50.9 | 9,089 late moves | 749 | 61 / 7,977 / 10,562 | 7.25 | 7.74 | | 64, 204 | 19.6 |
| 0.4 | 952003 | 1 | 36.3 | 7,492 late moves | 591 | 60 / 7,261 / 10,165 | 6.56 | 7.52 | | 60, 184 | 18.5 |
| ca18f48e | 952003 | 1 | 50.7 | 3,069 late moves, 2 late failovers | 730 | 60 / 3,408 / 9,073 | 6.17 | 6.16 | | 64, 204 | 19.6 |

The worst times are all of the restart with empty disks. The restart with disks had a `recovery_s` of 8.68, 4.71 and 4.79 in 0.4, and of 15.80, 4.16 and 4.06 in ca18f48e.
The pause had 0.88, 0.58 and 0.63 in 0.4, and 3.06, 0.96 and 0.96 in ca18f48e. The two late failovers of seed 952003, of 541 and 500 ms, began 0.2 and 0.3 s after the pause's end.

## `forty-eight-sites`: 0.4 and ca18f48e

0.4 was expected not to finish its start, so its timeout was 120 s. That was a wrong guess: it cut off one run during its load, and one near the end of its start.

| build | seed | steal, s | start, s | violations | false detections | move p50 / p99 / max, ms | `resync_s` | `recovery_s` | `forwarding_s` | RSS, MB | cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.4 | 952101 | 33 | over 120 | terminated; 1 of 49 rack processes had announced its VMs | | | | | | | |
| ca18f48e | 952101 | 28 | over 240 | terminated; 1 of 49 had announced | | | | | | | |
| 0.4 | 952102 | 13 | over 120 | terminated; 43 of 49 had announced | | | | | | | |
| ca18f48e | 952102 | 2 | 95.1 | 107 late moves, 2 late withdrawals | 499 | 90 / 678 / 1,380 | 6.89 | 2.73 | 1.49 | 62, 222 | 26.3 |
| 0.4 | 952103 | 1 | 74.6 | terminated 44 s into its load | | | | | | | |
| ca18f48e | 952103 | 1 | 90.8 | 65 late moves, 4 late withdrawals | 1,443 | 88 / 702 / 1,238 | 5.23 | 2.37 | 1.28 | 62, 225 | 26.1 |

These runs show no gain in the start. The unfinished start of ca18f48e took 112 GB of memory, against 70 and 71 GB in its other runs. The slowest withdrawals took 1,086 and 928 ms.
Each example of a late move is at a single switch.

## `capacity`: 0.4 and bf1431ca

| build | seed | steal, s | start, s | violations | false detections | move p50 / p99 / max, ms | `resync_s` | `recovery_s` | `forwarding_s` | RSS, MB | cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.4 | 952201 | 122 | 67.5 | 705,743 late moves, 6 late withdrawals, 1 late failover, 11 late broadcasts, 62,522,701 final mismatches | 3,450 | 10,827 / 54,450 / 86,303 | | 81.81 | 67.79 | 66, 290 | 30.1 |
| bf1431ca | 952201 | 11 | 54.7 | terminated, 120 s after its load | | | | | | | |
| 0.4 | 952202 | 2 | 40.8 | 567,528 late moves, 4 late withdrawals, 4 late broadcasts, 18,624,310 final mismatches | 1,663 | 4,487 / 29,751 / 52,014 | | 51.82 | 46.39 | 66, 315 | 30.8 |
| bf1431ca | 952202 | 2 | 51.7 | 713,008 late moves, 1 late withdrawal, 318 late failovers, 304 late broadcasts, 119,131,728 final mismatches | 205,104 | 64,963 / 101,082 / 109,970 | 88.98 | 102.30 | | 89, 291 | 31.3 |
| 0.4 | 952203 | 3 | 38.0 | 631,221 late moves, 4 late withdrawals, 2 late failovers, 2 late broadcasts, 61,458,304 final mismatches | 3,475 | 12,603 / 46,113 / 66,835 | | 63.18 | 64.20 | 66, 357 | 30.8 |
| bf1431ca | 952203 | 1 | 49.5 | 732,285 late moves, 1 late withdrawal, 271 late failovers, 404 late broadcasts, 116,503,785 final mismatches | 290,493 | 75,891 / 105,162 / 117,255 | 85.06 | 109.23 | | 89, 300 | 31.4 |

**This is a regression on a quiet host.** The runs took 60 to 76 GB of memory with 0.4, and 95 to 98 GB with bf1431ca. In the terminated run the lab injected faults up to 47 s late, so the builds may not have met the same faults.
The slowest withdrawal took 4.7 to 4.8 s in 0.4, and 4.0 s in bf1431ca. The reports of 0.4 have no `resync_s`, and those of bf1431ca no `forwarding_s`.

## Single runs of a234c902

The guess was that the switches' nice starves them on a saturated host. So the first run had `lowerPriority(0)` in `internal/lab/machine/process.go`.
The last two repeat the seeds of ca18f48e on another guest, after ddc5869e, which answers the first joins of empty reflectors before they load their tables.

| scenario | seed | steal, s | start, s | violations | false detections | move p50 / p99 / max, ms | `resync_s` | `recovery_s` | `forwarding_s` | RSS, MB | cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `capacity`, switches at nice 0 | 952202 | 465 | 114.9 | terminated while it checked the history | | | | | | | |
| `capacity` | 952202 | 48 | 67.3 | terminated, 108 s after its load | | | | | | | |
| `reflector-outages` | 952002 | 10 | 55.6 | 635 late moves, 1 late failover | 458 | 61 / 833 / 4,028 | 7.48 | 8.74 | | 64, 214 | 20.9 |
| `reflector-outages` | 952003 | 1 | 48.5 | 512 late moves | 1,597 | 60 / 2,360 / 9,525 | 6.19 | 6.47 | | 64, 210 | 19.7 |

The guess is neither confirmed nor refuted, because neither `capacity` run wrote a report. At nice 0 the lab injected its faults at most 5 s late, and otherwise up to 35 s late.
The examples of `reflector-outages` now follow the pause of all reflectors, whose `recovery_s` was 1.11 and 1.13.

## A heal: 0.4 and 6c5f7668

The scenario has 3 sites with one reflector each, 270 switches, 150,000 VMs and `import: on_demand`. One site is partitioned for 16 s, under 200 moves and 600 creations and deletions a second.

| build | seed | steal, s | start, s | violations | false detections | move p50 / p99 / max, ms | `resync_s` | `recovery_s` | `forwarding_s` | RSS, MB | cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.4 | 952301 | 181 | 6.7 | 532 late moves | 1,401 | 29 / 874 / 16,007 | | 2.01 | | 37, 129 | 6.2 |
| 6c5f7668 | 952301 | 171 | 5.8 | 2 late moves | 396 | 25 / 481 / 888 | | 0.47 | | 41, 159 | 5.9 |
| 0.4 | 952302 | 69 | 8.4 | 125 late moves | 536 | 22 / 753 / 1,456 | | 1.57 | | 37, 128 | 4.9 |
| 6c5f7668 | 952302 | 251 | 11.6 | 0 | 0 | 23 / 173 / 441 | | 0.57 | | 40, 159 | 5.5 |
| 0.4 | 952303 | 29 | 5.5 | 47 late moves | 872 | 22 / 577 / 1,377 | | 1.49 | | 37, 126 | 5.3 |
| 6c5f7668 | 952303 | 2 | 5.2 | 0 | 0 | 21 / 56 / 259 | | 0.32 | | 41, 157 | 4.7 |

The two late moves of 6c5f7668 were 10 s after the heal. One of these single runs of 6c5f7668 followed each pair, with a timeout of 330 s:

| scenario | seed | steal, s | start, s | violations | false detections | move p50 / p99 / max, ms | `resync_s` | `recovery_s` | `forwarding_s` | RSS, MB | cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `bilvane` with TLS | 952311 | 1,770 | 144.1 | 13,100 late moves, 4 late withdrawals, 87 late failovers, 1,200 late broadcasts, 6 final mismatches | 4,648 | 675 / 7,147 / 7,997 | 18.28 | 11.64 | 11.71 | 66, 260 | 21.5 |
| `overload` | 952312 | 1,168 | 69.8 | terminated, 163 s after its load, with a peak of 106 GB | | | | | | | |
| `tenant-burst` | 952313 | 154 | 66.9 | 59,701 late moves | 500 | 201 / 1,201 / 2,012 | | 0.00 | | 65, 253 | 24.8 |

The first two say little about a quiet host. The burst's creations had a p99 of 16.0 s, and its three examples are of VNI 1. The summary does not count the late moves by tenant.

## `bilvane`: 0.4 and 2698a428

| build | seed | steal, s | start, s | violations | false detections | move p50 / p99 / max, ms | `resync_s` | `recovery_s` | `forwarding_s` | RSS, MB | cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.4 | 952401 | 313 | 61.0 | 0 | 152 | 96 / 451 / 825 | 6.45 | 2.59 | 2.80 | 60, 224 | 20.4 |
| 2698a428 | 952401 | 132 | 58.4 | 0 | 90 | 63 / 255 / 701 | 4.34 | 2.15 | 0.73 | 64, 252 | 21.1 |
| 0.4 | 952402 | 81 | 46.3 | 0 | 0 | 58 / 117 / 282 | 4.30 | 1.95 | 2.13 | 60, 222 | 19.0 |
| 2698a428 | 952402 | 148 | 61.9 | 0 | 528 | 64 / 272 / 719 | 4.33 | 1.90 | 0.54 | 64, 251 | 20.6 |
| 0.4 | 952403 | 285 | 45.4 | 0 | 461 | 76 / 476 / 838 | 4.46 | 1.93 | 2.16 | 60, 221 | 20.1 |
| 2698a428 | 952403 | 5 | 53.2 | 0 | 1 | 58 / 101 / 244 | 4.34 | 1.94 | 0.54 | 64, 251 | 19.6 |

The moves' p99 follows the steal time in both builds, so these runs show no gain in it. 0.3 was not compared.

## `site-outages`: 0.4 and 5ed64b2a

| build | seed | steal, s | start, s | violations | false detections | move p50 / p99 / max, ms | `resync_s` | `recovery_s` | `forwarding_s` | RSS, MB | cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.4 | 952501 | 12 | 58.5 | 3 late moves | 122 | 80 / 405 / 2,000 | 6.39 | 7.46 | 6.20 | 60, 222 | 19.8 |
| 5ed64b2a | 952501 | 11 | 47.8 | 79 late moves, 404 late withdrawals | 480 | 82 / 663 / 14,763 | 7.75 | 9.56 | 4.18 | 64, 252 | 22.3 |
| 0.4 | 952502 | 2 | 39.4 | 0 | 186 | 80 / 397 / 868 | 6.78 | 7.86 | 5.91 | 60, 223 | 19.6 |
| 5ed64b2a | 952502 | 1 | 43.7 | 2 late failovers | 20 | 80 / 355 / 783 | 5.30 | 6.28 | 3.26 | 64, 256 | 20.3 |
| 0.4 | 952503 | 1 | 39.2 | 9 late moves | 89 | 80 / 414 / 5,798 | 6.02 | 7.06 | 5.68 | 60, 222 | 19.3 |
| 5ed64b2a | 952503 | 1 | 44.5 | 0 | 32 | 81 / 366 / 745 | 5.07 | 6.22 | 2.88 | 64, 255 | 20.8 |

The heal's `recovery_s` was 1.23, 0.93 and 1.01 in 0.4, and 1.05, 0.86 and 0.76 in 5ed64b2a. The examples of the late withdrawals follow the silent links by 692 to 727 ms.
The two late failovers, of 514 ms, follow the heal.

## `capacity`: 8aac67df

This build has nice 4 and the cheaper record log of 4655b9c2 and cca3dfc2. It repeats two seeds of the comparison above, on another guest and without 0.4, so it does not show what each change gains alone.

| build | seed | steal, s | start, s | violations | false detections | move p50 / p99 / max, ms | `resync_s` | `recovery_s` | `forwarding_s` | RSS, MB | cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 8aac67df | 952202 | 32 | 74.7 | 654,832 late moves, 6 late withdrawals, 19 late failovers, 451 late broadcasts, 45,199,303 final mismatches | 4,134 | 8,062 / 44,049 / 75,685 | | 70.27 | 54.36 | 69, 294 | 30.9 |
| 8aac67df | 952203 | 18 | 55.6 | 674,536 late moves, 6 late withdrawals, 2 late failovers, 9 late broadcasts, 41,750,480 final mismatches | 469 | 6,715 / 43,160 / 71,920 | | 67.97 | 58.18 | 69, 313 | 31.0 |

Moves, false detections and final mismatches are back near the range of 0.4. Late failovers and broadcasts are still more frequent, and the runs took 85 and 86 GB.
