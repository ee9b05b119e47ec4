# Starting 1,500 switches without collapse

Every figure is from single runs on one 32-core AMD EPYC VM. Changes are listed in order. Where a run had several, it says so.

## Problem

The first small lab passed at once. The first full-size one never started: after 60 s no node had its sessions up. A burst of
work delayed BFD, a false detection closed a session, and each reconnection cost a 700 KB attachment table, a link-state flood
and a wake-up of every switch.

This VM makes it worse than the floor program suggests. A cold wake-up costs 100 to 150 µs, a loopback TCP write about 26 µs, and the
first touch of a page about 25 µs, because the host supplies it on demand.

## What was tried

| change | result |
|---|---|
| Longer detection when a node's own timers are late; a token bucket for urgent flushes | Sessions came up in 16 s, after 7,700 closures. Lateness arrives too late: the first false detections precede it. |
| Announcing every clock step to switches (for the simulator) | An idle fabric used 29 cores for ever. See `fabric-time.md`. |
| `nice 8` for switches, alone | Worse: 29,000 closures. A switch with a burst of work waited hundreds of milliseconds. |
| Reading the host's run queue before declaring a peer dead, and deferring up to 3 s | 6 closures instead of 7,400 before announcing. |
| No probe retries on a saturated host; grouped barriers | No effect by themselves: one pass over 64 ready sockets took seconds, with no timer run. |
| Running timers after 3 ms of input | Sessions stayed up, but replica retries still stopped progress. |
| Replica retries only without progress, racks paced by verdicts, commits collected during a long pass | 1.8M addresses reached the reflectors in 25 s with no closure. |
| Serving three switches at a time instead of all in turn; reserving buckets | The tables reached the switches in 45 s instead of over 65 s. |
| Deferral in proportion to the run queue instead of up to 3 s | Needed because the median queue at peak load is 2 per core and 7 during a resync: a dead switch had kept its traffic for 3.0 s. |

A node's own lateness was rejected as the only signal for a second reason: a switch that is paused repeatedly would
talk its peers into waiting longer for it. Lateness counts only while the run queue is long.

## New addresses as a storm

Streaming a cold start as changes would merge 1.08 billion records in random order, at 5 times the cost of a sorted copy, three times over
for three feeds. A reflector therefore stops feeding *new* addresses past a burst, and has switches resynchronize afterwards.

## Steady state

60,000 VMs on 1,500 switches at the reference load, 8 s, one run each:

| configuration | move p50 | p99 | cores |
|---|---|---|---|
| 22 ms batches, `nice`, before the two changes below (five runs) | 68 to 98 ms | 212 to 276 ms | 24.5 to 24.8 |
| coalesced datagrams and BFD only when due; 22 ms, no priority | 54 ms | 143 ms | 23.2 |
| the same with `SCHED_BATCH` | 62 ms | 136 ms | 22.6 |
| the same with `nice` and 44 ms | 58 ms | 75 ms | 20.7 |

The five runs of the first row were meant to compare five configurations. The build had failed and all ran the old binary, so they
show the noise instead.

Waiting longer made moves faster: at 44 ms a switch's feed and its BFD share one wake-up. Coalescing (UDP segmentation offload) and the BFD schedule
together halved the racks' idle cost, from 1.6 to 0.9 cores.

A broadcast's ingress sent up to 1,500 copies without running its timers, and each woken switch preempted it. Racks declared it dead after
300 ms. It now sends 64 copies per pass, and lab switches run under `SCHED_BATCH`.

## Binding switches to cores

With a run queue of 100 to 200, a quarter of the cores were idle: the kernel queues a woken process behind its waker. In the 60,000-VM scenario, one run each, binding
looked like a gain (move p99 100 ms unbound, 88 ms with one core per switch, 137 ms with separate cores for switches and the rest, 102 ms with everything bound).
The reference scenario said otherwise:

| switches | commit | move p99 | max | false detections |
|---|---|---|---|---|
| one core each, `nice 8` | 5612c6c | 1,035 ms | 1,544 ms | 541 |
| groups of four cores, `nice 4` | 46eaae9 | 309 ms | 950 ms | 122 |
| the same, with uploads in steps | | 272 ms | 880 ms | 268 |
| unbound, `nice 4`, uploads in steps | 06658d0 | 138 ms | 250 ms | 5 |

A large rack's switch needs a third of a core, and starves when a resynchronizing reflector takes its core. With groups, the five slowest moves of a run all ended at switches of one group.
Commit 06658d0 removes the binding.

Uploads in steps, by itself, lowered the worst move during a resync from 950 to 318 ms: a switch had scanned its whole table in one pass whenever a reflector reconnected.

## Healing a site partition

The reference scenario has no site partition, so I ran one (`scenarios/bilvane-site-loss.yaml`). The heal collapsed the fabric, and under the evacuation that followed it never
recovered: 63,433 late moves and 9,273 false detections. The heal brings 250 switch sessions and 44 mesh sessions back at once, each with an attachment table, an upload and digests.
The longer those take, the more buckets differ.

With the partition alone, one run each:

| | false detections | late moves | last move after the heal |
|---|---|---|---|
| before | 2,408 | 4,601 | about 6.6 s |
| deferral quadratic past 8 threads per core; a served switch postpones a new session's bulk work on a saturated host; one mesh pull at a time there | 4 | 982 | about 1.6 s |

The three changes were not measured apart, and the whole scenario was not run again. The deadline is still missed. Of the first 2 s after the heal, cold table lookups take 2.3 cores
in switches and 1.5 in reflectors, and uploads 0.7. Untried: prefetching the buckets of a batch, and sending the replay ahead of the attachment table.

## The cold start depends on the host

The same start took 73 s, 56 s and 33 s. Part of that is the changes above, but 61 s and 33 s were consecutive runs of nearly the same code. The second followed the first closely, so its memory had
probably not yet been returned to the host.

## 4,000 moves/s

`reference-margin.md` has later measurements of this section and the next.

The host saturates at 29.6 cores, 20 of them in switches, with one false detection: it slows down without the collapse above, but misses every deadline. I did not profile this run or find the rate at which
a deadline first fails. A cold lookup costs about 2 µs here, and 4,000 moves/s are 2.4 million of them a second, so batching the lookups is the first thing to try.

## `import: all`

The cold start did not finish: switches used 20 cores, the reflectors grew to 16 GB, and sessions closed at 300 a second until the lab gave up after 90 s. Not profiled. A guess: the
first 16,384 addresses, which still travel as changes, cost every switch a new tenant segment each, and a switch that then loses its sessions cannot synchronize until the storm ends.

## Containers and CPU sets

**Problem.** The depth was the runnable threads of `/proc/loadavg` over the CPUs of `/proc/stat`. Under LXCFS the first is the host's and the second the container's: 64 over 4 made an idle
container look overloaded, and a failover took 1.95 s instead of 0.14. In a CPU set the error has either sign.

| signal | verdict |
|---|---|
| own scheduling delay alone | tried above: it comes after the first false detections |
| `cpu.pressure` of the cgroup | a share of time, which is 100% at any depth from 2, and is blind to affinity |
| per-CPU `run_delay` of `/proc/schedstat` | exact, but the kernel at hand is built without it |
| scanning `/proc/*/task` | one read per thread of the host, by each of 1,500 switches |
| **the host's runnable threads, distributed over its saturated CPUs** | chosen |

A CPU with idle time has no queue. So the threads that wait are on the CPUs that `/proc/stat` shows as over 90% busy, and only the node's own among those count. The number of threads is still
instantaneous, which is what made the signal early enough. If other CPUs are saturated too, the split is unknown: the estimate takes the even share, or the node's own timer lateness at 3 ms per thread if that is
more, up to all threads. A pause on idle CPUs therefore still counts for nothing. A node that may use every CPU computes what it did before, so the figures above stand. A quota throttles without any
queue, so the share of throttled periods is a separate input.

The depth that a node with a 50 ms timer reports, as minimum, median and maximum over 3 s. One run each, on 32 cores that other work loaded to about 24:

| case | true depth | 83e89df | now |
|---|---|---|---|
| no confinement | under 1 | 0, 0, 0 | 0, 0, 1 |
| 4 CPUs, which also run 80 busy loops | 20 | 2, 2, 3 | 10, 11, 16 |
| 4 CPUs; the loops run on 4 others | about 1 | 2, 2, 4 | 0, 2, 4 |
| `/proc/stat` replaced by 4 idle CPUs, `/proc/loadavg` by 64 threads | under 1 | 16, 16, 16 | 0, 0, 0 |
| a quota of 0.2 CPUs, shared with a busy loop | throttled in every period | 0, 0, 0 | 6, 6, 6 |

A lab of 4 switches on 4 CPUs, with those two files mounted over `/proc`, detects a silent link and a paused switch after 1,698 and 1,716 ms at 83e89df, and after 147 and 148 ms now. The outage is 35 ms.

The second and third rows are blurred by the other work, which saturated further CPUs at times, the node's own among them. An estimate that reads `/proc/stat` costs about 130 µs instead of 35, so it is read
only in a confined process, at most every 50 ms, and outside LXCFS only while the host has two runnable threads per CPU of the node.
