# What routing, lookups and the larger mesh cost the reference fabric

`evpn lab run scenarios/bilvane.yaml` of 0.3 and of 2a5b6d1 alternated on one guest with 32 AMD EPYC cores. **Its host stole 124 to 485 CPU-seconds per run,** so the latencies decide nothing, and need a run on a quiet host.

| seed | commit | violations | false detections | cold start s | move_ms p50 / p99 / max | move_during_resync_ms p99 | move_blackout_ms p99 | withdrawal_ms max | outage_ms max | resync_s max | median RSS MB, switch / reflector | cores | steal s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 8101 | 0.3 | 8078: late_moves 7388, late_broadcasts 658, late_failovers 31, late_withdrawals 1 | 4265 | 45.0 | 86.19 / 5797.27 / 9481.65 | 821.10 | 2540.77 | 575.26 | 3410.92 | 4.82 | 54.75 / 225.06 | 19.0 | 485 |
| 8101 | 2a5b6d1 | 5: late_moves | 1235 | 53.1 | 83.87 / 619.41 / 1346.71 | 400.65 | 234.65 | 395.80 | 182.71 | 6.38 | 59.90 / 246.49 | 21.1 | 357 |
| 8102 | 0.3 | 7: late_moves 6, late_withdrawals 1 | 730 | 50.1 | 83.27 / 586.60 / 1074.72 | 550.81 | 353.46 | 561.06 | 249.92 | 7.04 | 54.56 / 213.36 | 19.5 | 423 |
| 8102 | 2a5b6d1 | 3: late_moves | 122 | 40.2 | 61.88 / 517.36 / 933.01 | 286.84 | 222.93 | 145.50 | 205.73 | 4.48 | 59.81 / 247.09 | 19.5 | 151 |
| 8103 | 0.3 | 0 | 0 | 41.6 | 57.44 / 104.28 / 186.09 | 136.78 | 36.42 | 100.56 | 60.72 | 4.30 | 54.31 / 203.01 | 17.5 | 130 |
| 8103 | 2a5b6d1 | 0 | 0 | 49.4 | 59.31 / 136.37 / 270.67 | 222.37 | 69.22 | 185.42 | 71.20 | 4.40 | 59.67 / 247.62 | 19.2 | 124 |

- Every violation is a missed deadline; no run has a wrong answer. Each commit passed 1 of 3 runs.
- Steal time covers the whole run (startup, load, check). It was higher for 0.3 in pairs 8101 and 8102, so those pairs do not show a latency gain. In pair 8103, with similar steal time, 2a5b6d1 is slower.
- 2a5b6d1 uses more memory in every pair: switch +9 to 10%, reflector +10 to 22%.
- Seed 8102 at 2a5b6d1 has 3 late_moves although move_ms max is 933 ms. The cause was not examined; the violation examples were not kept.

## At 6,000 moves/s

`scenarios/capacity.yaml` with that rate, in the same way. **No run passed,** so the one clean run of `input-batching.md` did not repeat.

| seed | commit | violations | false detections | cold start s | move_ms p50 / p99 / max | move_during_resync_ms p99 | move_blackout_ms p99 | withdrawal_ms max | outage_ms max | resync_s max | median RSS MB, switch / reflector | cores | steal s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 8201 | 0.3 | no verdict: timeout at 280 s (load ended at 245 s) | - | - | - | - | - | - | - | - | - | - | 1681 |
| 8201 | 2a5b6d1 | 154573: **final_mismatches 8994**, late_moves 145523, late_failovers 32, late_broadcasts 20, late_withdrawals 4 | 3161 | 88.8 | 543.02 / 4570.97 / 42525.05 | 5397.60 | 1122.62 | 1709.82 | 1996.91 | 42.80 | 62.81 / 260.12 | 28.6 | 587 |
| 8202 | 0.3 | 19892: late_moves 19889, late_withdrawals 3 | 109 | 37.3 | 320.37 / 3691.27 / 32465.04 | 4143.39 | 440.74 | 1448.01 | 135.25 | 30.12 | 56.57 / 206.31 | 28.3 | 6 |
| 8202 | 2a5b6d1 | 835: late_moves 834, late_withdrawals 1 | 230 | 45.8 | 276.73 / 526.62 / 1597.07 | 648.05 | 268.80 | 551.33 | 191.97 | 10.77 | 62.00 / 248.44 | 27.7 | 31 |
| 8203 | 0.3 | 1957: late_moves 1956, late_withdrawals 1 | 33 | 32.3 | 232.26 / 486.75 / 20802.22 | 549.50 | 299.73 | 891.90 | 140.36 | 19.35 | 56.52 / 205.47 | 28.4 | 1 |
| 8203 | 2a5b6d1 | 3: late_moves 2, late_withdrawals 1 | 269 | 38.7 | 274.56 / 565.45 / 1037.30 | 612.07 | 326.08 | 653.28 | 124.22 | 12.44 | 62.20 / 247.09 | 28.0 | 1 |

- Seed 8201 at 2a5b6d1 is the only run with wrong answers. First example: "final_mismatches at 65.0000 s: switch-0 does not use rack 1321 via switch-684". Its reflector resync took 42.8 s, so it ended at about the final checkpoint. An unfinished backlog is plausible but not verified; no history was kept.
- In pairs 8202 and 8203 (little steal time) 2a5b6d1 has far fewer violations, and a lower move_ms max, withdrawal_ms max and resync_s max. It has more false detections, a cold start 20 to 23% longer, and more memory (switch +10%, reflector +20%).
