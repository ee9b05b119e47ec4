# The time from an attach to a durable address

The goal is 20 ms at p99 in one site. Fixed intervals gave 63 ms. `ablations/batch-pause.patch` was the first attempt, and [a design without its timers](#the-chosen-design) gives 10 to 13 ms.

`examples/attach-latency` measured it against two reflectors, two switches and a rack process on 4 cores, with TLS and real disks.

The path had three fixed intervals: a switch's Barrier (20 ms), a reflector's group of barriers (20 ms) and its commit (50 ms). The first two had no deadline of their own, and waited for the next wake-up after that.
The wait call then polled at doubling intervals.

| 1,000 attaches | one at a time: p50 | p99 | all at once |
|---|---|---|---|
| fixed intervals | 43 ms | 63 ms | 0.40 s |
| the patch: pauses that follow the last batch, with deadlines; polling that grows by a quarter | 5.9 to 6.4 ms | 9.1 to 10.5 ms | 0.32 to 0.37 s |

The two changes were not measured apart.

| other option | why not |
|---|---|
| Shorter intervals | at 5,000 changes a second each reflector would commit five times as often |
| A token bucket | a client that attaches one VM after another empties it, and is back at the intervals |
| A flag for an urgent Barrier on managed attaches | most changes of a busy fabric are those, so it is the first option again |

With the patch, the pause is 3 ms per record of the last batch. At r changes a second the next batch has r × 3 ms times as many records, so the pause falls to 3 ms below 333 a second, and rises to the old interval above.
A reflector's commit has every change of the fabric, so that rate is the fabric's. **A busy fabric therefore still takes up to 90 ms,** which is the price of its capacity. That case was not measured.

## Why the patch was not applied

It shifts the timing of every simulation. The open scenario `one-way-link-behind-long-outbound-delay` then has 246 `isolated_drops` in one of its 30 timing streams, and its limit is 241. Without the patch the worst stream has 163.
That bug has [no known fix](indistinguishable-histories.md), and its mechanism involves no acknowledgement, so this is probably chance. But a limit is not raised, and trying other constants until the count fits would prove nothing.
The other scenarios and 300 default seeds passed, and 3 of 100 dense seeds missed a deadline, against 4 without the patch. To apply it, first give that scenario a limit that follows from its faults, not from a sample of timings.

## The chosen design

The patch gave every switch a further timer, and made a reflector's groups depend on its disk's last batch. Both are unnecessary with Nagle's rule: **send a Barrier at once if none is unanswered, and else keep the interval.**
The answer wakes the node, so there is no deadline. Under load a Barrier is always unanswered, so nothing changes. Only the commit keeps the patch's pause of 3 ms per record, because a disk answers too soon to pace itself, and the wait call keeps the finer polling.

It was written once, with no constant tried. The worst stream of the scenario above has 162 `isolated_drops`, and every other scenario keeps its limit. That is as much chance as the 246 were: the limit is still a sample, and the bug is still open.
Of 200 fresh seeds no default one failed, and 7 dense ones had a late move, which is the usual share.

| 1,000 attaches | one at a time: p50 | p99 | all at once |
|---|---|---|---|
| an idle fabric, two runs | 5.3 and 6.3 ms | 8.5 and 10.5 ms | 0.35 and 0.32 s |
| 104 further attaches a second, the share of one site in the target; four runs | 6.1 to 6.9 ms | 10.4 to 12.9 ms | 0.28 to 0.36 s |
| a client that tries 250 a second, one run | 7.3 ms | 14.6 ms | 0.41 s |

The cost is more commits in a quiet fabric. This is `cpu_cores` of a lab with 4 reflectors and 24 switches on 4 cores, alternately without and with the change, two or three runs each:

| moves a second | before | after |
|---|---|---|
| 150 | 1.04 to 1.10 | 1.33 to 1.35 |
| 300 | 1.25 to 1.26 | 1.67 |
| 1,000 | 1.46 to 1.57 | 1.33 to 1.45 |
| 6,000 | 2.36 to 2.60 | 2.42 to 2.54 |

The p99 of a move did not change. With 250 switches at 200 moves/s, a reflector made 3,250 context switches a second instead of 1,400, and took 0.19 cores instead of 0.14; that was attributed to this change by the diff, not by bisection.
A change needs two disks, so the further commits are at most two per change in the whole fabric, however many reflectors it has.

An urgent Barrier for a VM on which a client waits would keep 20 ms in a busy fabric too. It was not built: an orchestrator waits for every attach, so it would cost capacity where no lab measures it.
