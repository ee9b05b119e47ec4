# Only moves are late, and in order

## Problem

At 2e9e2cc1 an overload delayed more than moves. One run of `scenarios/capacity.yaml` (10,000 moves/s) at a7c49262 had withdrawals of up to 4.6 s, 1,122 false detections, and an empty reflector that
never served. In `scenarios/overload.yaml` some moves waited 93 s while later ones took 13. In `scenarios/tenant-burst.yaml` other tenants' moves took seconds.

The runs below shared the machine with builds at idle priority, which took 2 to 5 of its 32 cores during the first full-size ones. Each figure is one run.
The lab's switches ran at `nice 4` in the figures of a7c49262 and of the tester, and at `nice 10` in all others unless stated. No run has the later changes at `nice 4`.

## Who waited

The fabric nearly kept up for the first 20 s, with a median move of 300 ms, and 400 runnable threads. `perf record -g` over all processes gave 16.9 cores in switches, 7.4 in reflectors and 2.1 in rack processes.

A reflector's loop needed 0.21 cores. The kernel gives an always runnable thread of weight 1,024, beside 12 switches of weight 423 (`nice 4`), 0.17 of a core. So **the reflectors were the bottleneck, although they had a quarter of the CPU time**:
the median move spent 665 ms between its first and its last reflector. A reflector that is late lengthens every detection and every pause of its feeds, and its racks see late returns while others do not.

**A wrong lead:** that the rack process sends no BFD in a surge because `Workload.HandleDatagram` runs the plan's events without a bound. Those took 0.3 cores of 24 processes, and the first false detections were all of switches.

## Changes

| change | why | measured alone |
|---|---|---|
| The lab runs switches at `nice 10` instead of 4 | A reflector has its own machine in a real fabric. **This is a change of the lab, and no gain of the product** | 375 switches on 8 cores at 8,000 moves/s with five faults, at `nice 12`: move p99 5,814 → 1,447 ms, longest withdrawal 1,645 → 493 ms, other violations 8 → 0, false detections 19 → 525. I took 10 for fewer of those |
| Moves wait in one order per process; other changes take turns by tenant segment | With turns, a large tenant segment's early moves waited for the end of the backlog, and a move waited behind its own tenant's creations | `TestOverloadDelaysMovesInOrder`, `TestMoveOvertakesTheCreationsOfItsTenant` |
| The throttle's rate rises by a constant | With factors both ways, two processes keep any ratio of their rates | `TestThrottlesOfTwoProcessesConverge`: 164 and 1,562 a second before, within 20% now |
| A tenant's burst holds no join | `isBursting` was meant for a burst of the whole fabric | by a tester (a model), 200 switches: `move_with_join_ms` p99 5,412 → 1,415 |
| The repair of a large table takes a synchronization slot, whose timeout follows the run queue | A request for one tenant segment counted as short. So after a burst all switches merged 130,000 records at once, each ahead of its moves. A slot timed out after 50 ms, which a switch on a saturated host waits for a core | 375 switches, with a first version that sent everybody one UPDATE: other tenants' p99 4,752 → 1,749 ms, false detections 10,810 → 3,445 |
| On a crowded host a tenant segment streams a quarter of its share's burst | 1,875 new records on 1,500 switches delayed other moves by up to 1.3 s | not alone |
| A join marks only its tenant segment's unsent changes | It invalidated all marks of three feeds, and every second move causes joins | the profile at full size: `sendEagerChanges` 1.61 → 1.17 cores |
| The pending changes keep their memory between standby batches | The table shrank and grew with each batch: 110 KB/s per switch, and page faults | the same: `addPending` 0.79 → 0.58 cores |

**A fixed `nice 10` was a regression.** With 80 switches and 8 recovering reflectors on 4 cores, another developer (a model) counted 727 to 2,353 false detections and up to 8 late failovers, against at most 41 and none at `nice 4`.
So the increment then followed the switches per reflector, until [that failed too](#the-regression-at-full-size).

A tenant segment with over a quarter of its process's waiting moves loses their order, and takes turns. Five tenants that burst with moves at once count as an overload.

## The backlog hid between the reflectors

With the changes above, 375 switches at 8,000 moves/s still collapsed when a reflector restarted: withdrawals took up to 4.9 s. A build that logged each reflector's lateness showed two causes.

- [Switches offered their tables to the healthy reflectors](bugs/overflow-revokes-healthy-feeds.md).
- **No rack saw the overload.** A reflector reads its switches' short messages first, and returns their routes at once. The median move left its rack after 39 ms, and then waited 745 ms between the reflectors, where withdrawals waited behind it.

| option | verdict |
|---|---|
| **The throttle also times acceptances** | Chosen. An acceptance needs another reflector's disk, so it passes through the mesh. It counts only on a saturated host, so slow disks alone throttle nothing |
| **Three reviews in a row with 20 threads per core make returns late from 100 ms** | Chosen. The run queue alone was [rejected earlier](admission-control.md#the-throttle), because other work may keep it long. Returns are quick then |
| A reflector whose input lags reports its sessions as lagging | Not built. It would drop every switch that only others hear while a third reflector restarts |
| Read each mesh stream ahead, and apply adjacencies and attachments first | Not built. It is sound, because both are versioned, but needs a buffer of megabytes per session, and ends TCP's backpressure. **So a reflector that is slow on its own machine still reads a withdrawal behind the changes** |

The next run of that scenario had no violation, but the machine was also quieter, so it does not separate these changes.

## At full size

One run on 32 cores: 400 moves/s, a burst of 60,000 creations at 3 s, and from 20 s on 10,000 moves/s with a blackholed link, an empty reflector, a link failure, and a killed and a paused switch.

| build | other work, cores | moves p50 / p99 / max, ms | slowest withdrawal, ms | false detections | empty reflector serves, s | switches + reflectors + racks at 10,000 moves/s, cores |
|---|---|---|---|---|---|---|
| a7c49262, `scenarios/capacity.yaml` itself | 2.3 | 779 / 18,412 / 49,175 | 4,616 | 1,122 | never | 16.9 + 7.4 + 2.1 |
| about the first table | 4.2 | 351 / 2,085 / 22,085 | 2,488 | 963 | 22 | 15.6 + 6.7 + 2.1 |
| all, and [cheaper recoveries](restart-of-all-reflectors.md) | only what the lab left idle | 224 / 425 / 939 | 457 | 10 | 4.4 | 15.6 + 6.3 + 2.1 |

The last run had no late move of any tenant. Its only violations were the burst's own creations, which took up to 11.8 s.
It gave the lab's processes precedence over the builds, which the others did not, so **part of its gain is a quieter machine**.

The same build in `scenarios/overload.yaml` carried about 22,000 moves/s, and caught up 8 s after the surge. It had 6 `late_broadcasts` beside the late moves, and 147 false detections.
Its slowest moves, of 96 s, were of an unmanaged VM that was deleted while its move waited. Nothing announces that, so the address stays until it ages. The 93 s of the earlier run were probably the same.
A VM that moves again within the delay of the backlog starts anew in its next rack, so the busiest 1% wait until the backlog ends.

**Where the time goes** at 10,000 moves/s, in cores of the second run. The roofline of about 16 cores is [unchanged](input-batching.md#where-the-time-goes).

| part | cores | what would remove it |
|---|---|---|
| switches: merging, of which prefetching stalls 1.7 and the lab's history 0.5 | 4.7 | huge pages, which [failed on this host](input-batching.md#what-failed) |
| switches: pending changes and the standby feeds' repeats | 1.9 | omitting the repeats by receipts, as in the mesh. With the reflectors' share that is about 3 cores, and changes what a switch knows of each reflector's copy. Not built |
| switches: system calls and parking | 4.4 | |
| switches: frames, tasks, joins and timers | 4.6 | |
| reflectors: feeds and answers 2.2, input 1.6, the store 0.9, garbage 0.5, the rest 1.5 | 6.7 | |
| rack processes | 2.1 | |

## The regression at full size

**The higher `nice` is undone.** Its one passing run was of a quiet machine, and had no partner at `nice 4`. On a fresh machine `scenarios/capacity.yaml` then [collapsed](figures-of-the-speed-work.md), far worse than in 0.4, with over 200,000 false detections.
Its first 20 s at c6e070f3, one run each, had 57,679 false detections, a median move of 22 s and a start of 64 s at `nice 10`, and 2,996, 5.2 s and 46 s at `nice 4`. Once the host is saturated, such switches miss their BFD.
What saturated it was [the switches' record log](switch-record-log.md#what-failed).

## A late move can delay broadcasts

An ingress floods to the racks that its table has. If a rack's only VM of a tenant segment has arrived by a move that is late, the rack gets none of that tenant segment's broadcasts meanwhile, and the checker counts `late_broadcasts` too.

| option | verdict |
|---|---|
| Admit a rack's first VM of a tenant segment first | 56% of the moves of the reference fabric are such, and they are the expensive ones. At 30,000 moves/s they alone exceed the capacity. By estimate a quarter of the violations would remain, and moves would lose their order |
| Flood to every rack that has a backlog | Five times the copies, in an overload, and frames for racks that do not host the tenant |
| Excuse them in the checker | The guests do lose those broadcasts |

So it stays a known issue.

## Small fabrics mislead

A lab in a CPU set estimates its run queue from the whole host's. Beside other labs that estimate is too low, so detections come early and no burst is deferred. And the cost of a route does not shrink with the fabric, so 20,000 creations a second weigh four times as much on 8 cores.

## The busiest unmanaged VM

In seconds whose p99 was 350 ms, the slowest moves still took 0.6 to 2.5 s. Those that were read were all of one unmanaged VM, which moves every 10 ms.
A switch dated the start of a location epoch by when it *read* the frame. On a busy host that is 25 to 50 ms late, so the VM got a number only if it stayed that long, and answered a probe.

The switch now takes the kernel's time of the arrival, and a rack on a saturated host sends the first frame 10 ms after the arrival. That frame proves enough, so most unmanaged moves also lose a probe, its reply and a relay.

| 375 switches at 8,000 moves/s, seconds 0, 2, 6 and 8 | slowest move, ms | `origin_switch` p50 / p99 of the whole run |
|---|---|---|
| before | 303, 626, 556, 1,095 | 25 / 326 |
| after, without the condition of a saturated host | 451, 327, 355, 359 | 18 / 135 |

The switches' CPU time fell by about 0.2 of 5 cores, which is within the noise. **Not built:** an upper bound from the round trip of the rack's token, which needs the drift of both clocks and the restarts of the rack.
