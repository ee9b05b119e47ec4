# K26: the full-size fabric falls behind on a host that steals its time

Found in a benchmark of 4485a41, with about 8 of 32 cores stolen. Fewer cores alone did not reproduce it.

**Reproduced** at 648a646 on 28 cores. During the load of the reference scenario, without its own pauses, SIGSTOP and SIGCONT stopped each of the 1,548 processes for up to 100 ms at random, a quarter of the time.

| pauses | cores | false detections | move p50 | `final_mismatches` |
|---|---|---|---|---|
| all 60 s | 26.1 | 662,845 | 14 s | 6,226,741, 5 s after their end |
| the first 32 s | 25.0 | 344,612 | 7 s | 0 |
| all 60 s; 320 switches on 8 cores | 5.2 | 3,898 | 0.17 s | 0 |

Moves are late from the first second, so the reflector's restart is not the cause. The host is saturated while the pauses last, and the fabric catches up afterwards. No run had a loop, a stale override or a lost address.

## Smaller fabrics

At 9b0f4c1, with 200 moves/s, at most 60,000 VMs and no other fault, each process was stopped for a quarter of 10 s. Each row is one run on a shared machine.

| switches | CPUs | longest pause, ms | cores before | cores during | false detections | longest move, ms |
|---|---|---|---|---|---|---|
| 240 | 6 | 100 | 3.1 | 2.8 | 314 | 376 |
| 240 | 6 | 250 | 3.4 | 5.2 | 25,651 | 902 |
| 400 | 6 | 100 | 3.5 | 3.4 | 238 | 393 |
| 400 | 6 | 200 | 3.6 | 5.2 | 17,600 | 785 |
| 520 | 6 | 100 | 4.8 | 4.5 | 232 | 406 |
| 520 | 6 | 200 | 4.8 | 5.4 | 6,571 | 987 |
| 400 | 4 | 100 | 3.6 | 3.4 | 221 | 528 |
| 400 | 4 | 200 | 3.3 | 3.5 | 8,058 | 853 |

No run had a violation. With 400 and 520 switches the logs show suspensions, and no session that closed during the pauses. Pauses of 3 ms at the first row's rate added no CPU time and no detection.

**There is an amplification, once a pause and one BFD interval exceed the detection time of 150 ms.** Each failed link then sends an attachment record to every switch. In the second row the reflectors' CPU time rose by 74%, and the switches' by 56%.
A short profile shows stream writes and attachment records in a reflector, and attachment and reachability records in the switches. Both the records and their receivers grow with the fabric, which would explain why only the full size falls behind.

The full-size run had 7 false detections per switch and second. That is between the rows of 200 and 250 ms, and over 50 times those of 100 ms. The real length of its pauses is not recorded above, so a late SIGCONT may have contributed.

## Attempts

Each changed `StallDetector.Measure` in `internal/link/bfd`, and ran once with 400 switches, 6 CPUs and pauses of up to 200 ms. None was kept.

| change | false detections | cores during | result |
|---|---|---|---|
| none | 17,600 | 5.2 | |
| Lateness counts without a long run queue | 17,413 | 5.2 | no effect |
| Three stalls of 25 ms within 2 s give 150 ms of `Slack` | 4,247 | 3.5 | Removes the additional load, but breaks the failover deadline. In the simulator, four pauses of 80 ms of all 8 switches, and then a data partition of one, interrupt a flow for 539 to 555 ms in 11 of 12 seeds, against at most 12 ms |
| The same stalls only ask the peers for 150 ms, by `Requested` | 8,117 | 4.6 | Passes those seeds, and removes about a third of the additional load. On 4 CPUs it had 2,456 false detections, but 13 late moves against none |

**Open.** No attempt ran at full size. The failure needs a whole machine, so CI has no test.

## Release 0.4

One run of the reference fabric on 32 cores, without other faults, stopped each process for up to 100 ms, a quarter of 20 s. The signals were at most 20 ms late. It had **no violation**: 1,683 false detections, 19.6 cores, and a move p99 of 349 ms.
So pauses within the detection time are harmless. Longer ones, and steal time during a reflector's restart, were not run again.
