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
