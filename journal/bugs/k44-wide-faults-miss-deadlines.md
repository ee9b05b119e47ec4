# K44 and K46: wide faults miss deadlines at full size

Found by [full-size runs](../wide-faults.md). These ran on 28 cores, beside other work on 4 more. None had a wrong answer.

| run | build | late moves | late withdrawals | worst `recovery_s` | false detections |
|---|---|---|---|---|---|
| `lab run scenarios/site-outages.yaml` | 0e3c786 | 1 | 297 | 8.4 | 256 |
| | 648a646, twice | 2,278; 14 | 395; 762 | 11.1; 8.7 | 1,131; 803 |
| `lab chaos scenarios/bilvane.yaml --duration 60s --seed 1001` | 648a646 | 123 | 532 | 16.0 | 533 |

The late withdrawals that were read follow the pause of many switches, and take up to 720 ms. The late moves that were read are at switches that need over 10 s to restart.

## Is it a regression?

The restart of a site has not become slower. A join just after a partition heals has.

`scenarios/site-outages.yaml` ran alternately on a 32-core VM that ran nothing else. The first pair waited 40 s each for its vCPUs. A copy with 324 switches, 390,000 VMs and 200 moves/s ran once on 6 cores of a shared machine, and used 5.3 of them. No run had a wrong answer.

| | 0e3c786 | 9b0f4c1 | copy, 0e3c786 | copy, 9b0f4c1 |
|---|---|---|---|---|
| `late_moves` | 0, 0, 0 | 0, 2, 0 | 0 | 0 |
| longest move, ms | 874, 555, 587 | 931, 1,058, 765 | 632 | 897 |
| longest withdrawal, ms | 486, 322, 342 | 353, 372, 360 | 456 | 356 |
| worst `resync_s` | 9.1, 7.4, 7.4 | 7.6, 6.5, 6.6 | 4.5 | 4.8 |
| false detections | 302, 9, 2 | 108, 32, 966 | 39 | 156 |
| cores | 18.4, 17.3, 17.1 | 18.1, 17.4, 17.4 | 5.2 | 5.3 |

The 2,278 late moves did not recur. That run's recovery took 11.1 s on 28 cores, and a restarting switch is exempt for only 10 s.

Each longest move of 9b0f4c1 needed a join. In the copy it began 0.5 s after the heal and took 790 ms, at a switch that has one reflector in the returning site.
Since [a fix for a wrong answer](join-in-mesh-partition-uses-old-location.md), that reflector must answer too, or be flushed by one that has answered. A build whose `findSeparated` returns no reflector confirms the cause.
These runs had 144 switches in 12 sites, 4,000 tenant segments, 30,000 VMs, 400 moves/s and three partitions of one site for 5 s:

| | 0e3c786 | 9b0f4c1 | 9b0f4c1 without that wait |
|---|---|---|---|
| longest move with a join, ms, two runs | 194, 244 | 320, 328 | 245, 190 |

The wait stays, because without it a join can install an older location. 12 simulator seeds with 36 switches showed no difference: at most 118 ms in each build.

The copy of 9b0f4c1 also had 6 `late_failovers`, and that of 0e3c786 none. The three that were read resumed 506 to 530 ms after the heal. That is not traced. With 144 switches the longest outage was 72 ms, against 114 ms for 0e3c786.

**Open.** Wide faults still miss deadlines on a host with little spare CPU time. They need a whole machine, so CI has no test.
