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
