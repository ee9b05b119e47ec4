# Wrong answers on a saturated host

## Problem

Real runs beside other work had isolated advertisements, isolated drops and late aging, and one run at 6,000 moves/s had 839 stale overrides.
The simulator had no run queue, so no seed took a branch for a saturated host.

## The model

`--focus saturation` adds a reported run queue of 4 to 40 threads per core, waits for a core of up to 400 ms, preemption between reading the clock and sending, and
a bound on the input of one wake-up. Deadlines may be missed, and nothing else. Its first 600 seeds had 17 failures.

I added `max_mesh_lag` later, after a profile at 6,000 moves/s showed reflectors that never emptied their mesh sockets. Its first version also delayed the OPEN of a new connection by
the whole lag, which the driver does not do, so the lag is now at most the connection's age.

| defect | fix |
|---|---|
| A live VM timed out, or a new one was given up, because probes and replies waited in sockets or were dropped there | Silence counts only after the rack has returned a `PathRequest` that followed the probes. A late reply starts the learning again |
| The same, with a later request that passed after the socket had drained | Learning needs the reply to a request from the same 64 ms |
| A full socket, or a blackhole that was never detected, took all five announcements | **Not fixed.** a12e9e6 made the rack repeat an arrival until a probe reached the VM. A stock hypervisor does not, so that changed the workload, and it was reverted |
| Each retry waited up to 3 s while the switch had many tasks, so a deleted VM aged out late | The wait is at most 1/16 of the address timeout |
| A postponed suspension let routes wait out a partition | The reflector tests a long silence by the numbers of the BFD datagrams: a partition skips some, and a starved switch does not |
| A switch behind a one-way partition kept originating and applying routes | The reflector reports its silence in the BFD diagnostic, without waiting for the run queue |
| A cut-off switch dropped frames while echoes were only late | It sends them to a last known attachment |
| **A reflector that was behind the mesh answered a join or a restart with older locations** | It first reads the mesh up to the start of the session, or the switch's leave |
| A starting reflector's grace for connections ended while they waited for a core | The grace gets the deferral of a detection |
| An announcement waited in a paused switch for longer than its tombstone was kept | After a stall, announcements are probed until a `PathRequest` has returned |

| state | failed seeds |
|---|---|
| the model alone | 17 of 600 |
| link echoes, the bounded wait, the two rules for partitions, no drops | 53 of 4,000 |
| repeated announcements | 15 of 4,000 |
| late replies; a reset also after routes were abandoned early | 10 of 4,000 |
| with `max_mesh_lag`, which changes the scenarios | 13 of 3,000 |
| the last three rows of the first table, and the 64 ms | 4 of 3,000 |

Other changes landed between these rows, and the checker became stricter after the second. The last four include the repeated announcements.

## Rejected

- **Resetting every session after a fixed silence.** It cannot tell a starved switch from a cut-off one, and each reset costs a resynchronization.
- **A lease on each route**, which the reflector accepts only within 500 ms of a round trip that encloses its origination. That is sound under any delay, but a host whose
  processes wait over about 150 ms would never advertise again. Not built.

- **Reading the mesh up to the time of every request.** At 6,000 moves/s each join then waited 2 to 5 s, and since new joins overtake a long queue, some waited 27 s.

So guarantee 5 keeps a limit: a switch must learn of its isolation within 500 ms, and it cannot if it and its reflectors together wait longer than 150 ms for a core.

## The 839 stale overrides

They were not reproduced. A second run of the same scenario and seed, with its history kept, had none. Two explanations fit:

1. The switch that restarts in that scenario got its table from a reflector that was seconds behind the mesh. The simulator shows this class, and it is fixed.
2. One wrong number for a hot unmanaged VM reached the 839 switches that import it. It needs a return to a rack within one probe's round trip, while the table lags.
   3,600 simulated runs that I designed for it showed none. Random seed 22071 then did: the switch accepted a slow answer to a probe that a RARP had invalidated, because its
   lagging table showed no claim in between. On a saturated host such an answer now counts only for a VM whose known number is 20 s old.

Which of the two happened in that run is not known.

## Later findings

| defect | fix |
|---|---|
| A reflector that was behind the mesh let a tombstone be collected, with a retention of 1.5 s | Neither its verified time nor its horizon passes the unread input |
| Abandoning routes after 350 ms of silence also fired after the switch's own pause, and made moves late in 14 of 60 seeds of one saved scenario | Only a saturated host does that; 5 of 60 remain |
| A switch without a path sent frames to withdrawn attachments | It uses only those that are not withdrawn |
| One large rack got 512 units per 250 ms while the run queue was long. On a guest with 11 cores of steal time the last racks of a cold start were still announcing after 180 s | The pause is in proportion to the share of the budget that the step spent |

With a reported run queue of 5 per core, the real run whose late aging had given 500 final mismatches passes. Chaos seeds 5044, 5048 and 5055 have no isolation counter under that queue; 5048 misses deadlines.

## What remains

At 5af368a, 43 of 5,000 new seeds fail; `docs/guarantees.md` has the classes. 35 are final mismatches. All but 2 of those have a bound on the input, and the ones that I read are unmanaged VMs whose announcements were lost.
With the rack's repeated announcements that class had been 3 of 3,000, so it returned with their reversal. A switch could learn of its socket's drops and ask the rack to announce its recent arrivals; I did not build that.
The three stale overrides (seeds 40107, 41158 and 43046) were shrunk and not traced.
