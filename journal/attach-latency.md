# The time from an attach to a durable address

The goal is 20 ms at p99 in one site. **It is missed: 63 ms.** `ablations/batch-pause.patch` meets it in a quiet fabric, but is not applied.

`examples/attach-latency` measured it against two reflectors, two switches and a rack process on 4 cores, with TLS and real disks.

The path has three fixed intervals: a switch's Barrier (20 ms), a reflector's group of barriers (20 ms) and its commit (50 ms). The first two have no deadline of their own, and wait for the next wake-up after that.
The wait call then polls at doubling intervals.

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

## Why the patch is not applied

It shifts the timing of every simulation. The open scenario `one-way-link-behind-long-outbound-delay` then has 246 `isolated_drops` in one of its 30 timing streams, and its limit is 241. Without the patch the worst stream has 163.
That bug has [no known fix](indistinguishable-histories.md), and its mechanism involves no acknowledgement, so this is probably chance. But a limit is not raised, and trying other constants until the count fits would prove nothing.
The other scenarios and 300 default seeds passed, and 3 of 100 dense seeds missed a deadline, against 4 without the patch. To apply it, first give that scenario a limit that follows from its faults, not from a sample of timings.
