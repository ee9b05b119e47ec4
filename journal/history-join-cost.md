# A reflector's restart saturated every switch

**Problem.** With collection by evidence, the reference scenario missed deadlines in the second after its empty reflector returns. No smaller test showed it.

| full size, three seeds, alternately | 0.3 | with gaps |
|---|---|---|
| false detections | 134, 12, 53 | 10,511, 6,150, 1,727 |
| move p99, ms | 543, 145, 220 | 4,374, 2,931, 873 |
| missed deadlines | 35, 0, 0 | 3,493, 2,141, 189 |

The host stole 9 to 25% of the CPU time, except in the last run with gaps. That run had the usual median and fewer cores, so the cause was a burst and not a steady cost.

**Finding it.** 340 switches in 4 sites on 10 cores show it: in that second the switches take 8.2 cores instead of 5.4. The lab's profiles of single nodes over a whole run hid it. `perf record` of all cores for 1.5 s did not:
`history.join` had 15% of the samples. A restart adds a gap, and the reflectors then raise their verified time about three times, since each dates the restart by its own messages. For each rise on each of its three feeds,
every switch of the fabric joins the history of each import with the feed's. With unequal gaps that allocates several times per import.

| attempt | false detections | p99 in that second, ms |
|---|---|---|
| 0.3 | 0 | 156 |
| with gaps | 1,163, 6, 357 | 1,730, 432, 647 |
| guess: switches forget links that the empty reflector lacks, since the first late flow came 1.5 s after its return | none was forgotten | |
| guess: the empty reflector is verified only up to a rising floor, so skip those scans | 1,561, 715 | 2,088, 1,346 |
| **cache the last join**, because nearly all imports have one history | 0, 0 | 104, 135 |

At full size the same three seeds then had no violation and no false detection, and a move p99 of 91, 84 and 82 ms against 89, 83 and 80 for 0.3.

**What remains.** The scans themselves take 2.8% of that second, and there are more of them with more reflectors. Before 96 reflectors, either the imports should refer to a shared history, or a restart should raise the verified time once.
