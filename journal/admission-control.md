# Admission control, and retries that do not grow with the backlog

## Problem

At d932909 a backlog sustained itself. `scenarios/load/evacuation-collapse.yaml` moves 70,000 VMs at once on 3 cores, and ended 45 s later with 1.06 million final mismatches.
A switch repeated each reclaim every 800 ms and discarded the answer to an earlier round, so no task could end once the rack's queue exceeded that. Every unanswered change was announced again each second.
Each end of a lease probed and advertised every unacknowledged route again, and a false detection made a rack announce all its VMs.

`docs/protocol.md`, "Admission", has the rules that replace this.

## Measurements

Real processes ran on 3 cores of a 32-core VM whose other cores were saturated. Equal runs there differ by up to 70%, and the prototype below, which an idle machine had run in 6.3 s, took 13 to 17 s.
So these figures show collapse or its absence, and no difference under a factor of 2. Each is one run. Where the load lasted 20 s instead of 40, a recovery of over 21 s leaves final mismatches without being a collapse.

| evacuation, each on top of the last | `recovery_s` | what the counters showed |
|---|---|---|
| d932909 | not after 54 | |
| a prototype: one window of 1,024 per process, freed by the verdict | 12.8, 17.2 | moves wait for disks: 939 late in `window-during-full-disks.yaml` |
| a window per rack, receipts, late answers count, backoff of notices | 19, 23.5, not after 42 | the burst stalls the rack process, all links fail, and 52,000 repeats of idle VMs take most of the routes |
| reclaims wait for a link that has just failed; bulk yields to a backlog; retries follow the return time (c9634719) | 15.3 | no rack announces all VMs; 5 probes per move are most of the rack's input |
| one notice before any probe; the queue of repeats (32ae3992) | 13.9, 17.0, 21.4, 23.3 | no reclaim probe, and 4 to 5 routes per move. The rack process gets 16% of a core, and return times are about 1 s |

| other runs | c9634719 | 32ae3992 |
|---|---|---|
| `reflector-outage-backlog.yaml` | not recovered after 38 s, 2.1 million final mismatches | 15.7 s, no mismatch, 10 late failovers of about 0.7 s just after the return |
| `sustained-overload.yaml`, about 6 times that machine's capacity | | converged; the longest move took 39 s; 276 late broadcasts |

The first cell was the surprise. Changes return during a recovery, as they must, so they leave the window but get no verdict. 56,000 of them were repeated each second, which starved the recovery, and each
end of a lease probed them all again. Hence the queue of repeats, and a switch that leaves its returned routes to the rack.

`TestWorkPerChangeDoesNotRiseWithTheBacklog` counts in the simulator, which has no such noise. The figures are routes and link messages per move, and the test allows twice the first row.

| | d932909 | 32ae3992 |
|---|---|---|
| 100 moves | 2.2, 19.4 | 2.2, 14.8 |
| 10,000 moves | 4.9, 28.2 | 3.0, 16.6 |
| with full disks for 30 s | 2.7, 79.1 | 2.3, 18.1 |
| with the reflectors paused for 20 s | 4.9, 110.3 | 2.6, 18.4 |

With the pause, the link messages were 38.4 until a rack without reflectors used the queue of repeats too.
Waiting for a link that has just failed cuts the announcements after two brief failures from 503 to under 20 (`TestBriefLinkFailuresWithDeparturesAnnounceNoOtherVM`).

## Options

| question | chosen | rejected |
|---|---|---|
| where the window is | in the rack, where a waiting change costs nothing | in the switch: the rack would still repeat every waiting change |
| its scope | per rack, with a share of the process's slots | per process: a cut-off rack would take all slots. Per rack alone: 3,000 windows bound nothing on one machine |
| what frees a slot | a receipt, which is a flag of a verdict entry. A switch sends it only to a rack that has offered to decode it | the verdict, which waits for two disks |
| real guests | their own frames still make a switch learn them | holding a guest's frames would drop its traffic |

## What failed

- **Lowering the limit to 2 when slots time out without a reflector.** Two saved scenarios had late moves: one switch of the rack had a reflector, but not the best link.
- **A limit of 2 after any late return.** A lossy path to the reflectors then stalled a rack for 3 s (`new-session-without-exchange.yaml`, dense seed 110000964). It now needs a saturated host and over 32 waiting changes.
- **Every urgent announcement through the window** (c9634719). After a link failure a switch rejects each configured VM once, and new addresses of a burst are not returned. A recovery then served 12,250 of a rack's
  20,000 addresses (`k15`). One cold start of three at full size took 483 s, probably for the same reason. Corrections and configured VMs now need no slot.
- **A limit that never falls below 32:** 23 s, with return times of 1.5 s instead of 1 s.
- **Admitting a backlog in batches,** so that changes share datagrams: 14.5 s, against 13.9 s in the next run without it.
- **Delaying a switch's waiting probes by one BFD interval,** so that the rack's own announcement comes first: the probes after a pause did not fall.
  Ending a task when its rack says that the VM is gone cut their mean from 2,422 to 1,899 a second.

## On an idle machine

The figures above come from a loaded host. [The manual](../docs/performance.md#overload) has those of an idle one: on 3 cores, six of six runs have only late moves, and five recover within 8 s.
The full-size run of `overload.yaml` there precedes [the cached join of histories](history-join-cost.md), but restarts no reflector.
`evacuation.yaml` restarts one. Before that fix it had 5,376 late moves of up to 17 s and 13,231 false detections, and after it 1 and 116. Six further cold starts without steal time took 33 to 40 s, so the one of 483 s has not recurred.

## Open

- At full size, overload still has late withdrawals and broadcasts, which are untraced. Nothing gives attachments, liveness and frames a bounded wait behind routes in a node's loop.
- A node that restarts during an evacuation takes 10 s to resynchronize.
- A stall of a rack process for over 1 s still makes its racks announce all VMs, behind the changes. Without reflectors, those announcements are repeated each second.
- New addresses beyond the reflectors' creation rate are not returned, so their slots wait for the verdict or the timeout.
- A host that loses a quarter of its CPU time was not measured again.

## The throttle

188 switches on 4 cores, with a surge of several times their capacity, had a run queue of 40 threads per core for 25 s, 4,487 false detections, 1,289 late broadcasts and final mismatches. The profile showed two causes.

- **Aging grew with the backlog.** A VM that has left, and whose arrival waits in a window, is silent when its turn comes. Its task probed and asked every 200 ms without a budget, and the rack, with 7% of a core, answered too late to stop it.
  Sending took 40% of the switches' time. On a saturated host the rounds of aging tasks are now spaced by their number.
- **Two slots per rack are too many.** 3,000 racks then have 6,000 changes in flight, and the reference fabric returns about 3,600 in 400 ms. So the process now limits its rate too.

| controller | result, one run each on a loaded host |
|---|---|
| lower the rate while the run queue is long, and faster while returns are late | a smaller surge had only late moves. But `reflector-outage-backlog.yaml` took 15 s, and in the simulator a queue of other work held the rate at its minimum for ever |
| lower it once per return time while returns are late, and else raise it | chosen. That surge drained in 10 s instead of 20, with 31 late broadcasts in its first seconds |

**What it costs.** Eight labs ran at once on one idle guest, each on 3 cores, with two seeds. `recovery_s`:

| scenario | no throttle | factors 0.8, 1.02, 1.15, twice | **0.85, 1.06, 1.3** |
|---|---|---|---|
| `evacuation-collapse.yaml` | 6.0, 6.0 | 7.4, 8.2; 7.5, 5.8 | 5.1, 5.2 |
| `reflector-outage-backlog.yaml` | 7.0, 11.7; 6 late failovers and a late broadcast | 9.8, 9.9; 11.3, 11.2; 5 late failovers | 7.3, 7.8; only late moves |

The chosen factors have not run at full size.

With the slower ones, `overload.yaml` has 38 late broadcasts instead of 3,316. Those that were read in a smaller run may follow from late moves: no ingress floods to a rack whose only VM of the tenant segment waits for admission. That is not confirmed.
