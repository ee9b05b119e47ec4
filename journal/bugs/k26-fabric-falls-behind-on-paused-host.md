# K26: the full-size fabric falls behind on a host that steals its time

Found in a benchmark of 4485a41, with about 8 of 32 cores stolen. Fewer cores alone did not reproduce it.

**Reproduced** at 648a646 on 28 cores. During the load of the reference scenario, without its own pauses, SIGSTOP and SIGCONT stopped each of the 1,548 processes for up to 100 ms at random, a quarter of the time.

| pauses | cores | false detections | move p50 | `final_mismatches` |
|---|---|---|---|---|
| all 60 s | 26.1 | 662,845 | 14 s | 6,226,741, 5 s after their end |
| the first 32 s | 25.0 | 344,612 | 7 s | 0 |
| all 60 s; 320 switches on 8 cores | 5.2 | 3,898 | 0.17 s | 0 |

Moves are late from the first second, so the reflector's restart is not the cause. The host is saturated while the pauses last, and the fabric catches up afterwards. No run had a loop, a stale override or a lost address.

**Open.** The false detections probably cause the additional load, since the overload estimate reads the run queue, which a pause does not lengthen. No profile was taken, and no fix was tried. It needs a whole machine, so CI has no test.
