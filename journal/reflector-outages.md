# Recovering when every reflector returns

## Problem

Random faults at full size missed thousands of deadlines around faults of all reflectors (`full-size-chaos.md`). To separate the causes I ran the reference fabric on one 32-core VM with one wide
fault at a time, and with `perf record` and a sample of the run queue every 20 ms. At 90d6f8c, one run:

| fault | late moves |
|---|---|
| all reflectors paused for 1 s | 374 |
| all reflectors paused for 4 s | 3,833, the last 2.5 s after the resumption |
| all reflectors with 20% loss and 100 ms of delay for 3 s | 12 |
| a site partitioned for 5 s; a site's switches killed; all reflectors killed for 2 s | 0 |

A kill passes because a restart is given 10 s. After a pause or a partition the deadline is 1 s. In that second 4,500 sessions are opened, and the moves of the whole outage travel.
The run queue reached 1,070 threads.

## What the profiles showed

The host's speed changed between runs: the same load took 12 cores in one and 20 in the next. So a gain is given as the function's share of a profile before and after, not as a latency.

| observation | change | cores, before and after |
|---|---|---|
| A reflector that had just resumed reported almost no switch as reachable. Every switch dropped and restored all 9,000 next hops: 26 million changes | More than 160 removals wait for 150 ms (250 at first, which made a withdrawal 35 ms late), or until at most 32 are left | `updateNextHops` 3.7 to 0.5; 26 million changes to 1 to 5 million |
| A reachable set cost 1,500 map lookups and cache misses per feed | Each feed keeps a sorted list, and only the differences are looked up | `receiveReachability` took 1.8 before. Not profiled after |
| At the start of the outage each switch scanned its whole table, for an upload to the other site's reflector. The run queue then put off detections: a rack took 710 ms to notice a killed switch | An index of the own racks' records, which aging uses too | `continueUpload` took 10.1 during the pause. The index removes the scan |
| Changes that arrived between a switch's replay and its subscriptions waited for the comparison of digests, three switches at a time | A reflector feeds a switch unfiltered for 4 s after a replay. On a saturated host the switch puts off its comparison for 1 to 3 s, and subscribes only to joins | about 8 cores of comparing leave the first second |
| Each resumption recomputed the topology | One update answers all that wait | `updateTopology` 1.3 to 0.2 |
| Each closed session visited 9,000 tenant segments | One pass per 200 ms for all of them | `removeClient` 1.2 to under 0.2 |
| Each session sorted its racks' tenant segments | Merge the sorted lists | 0.9 before. Not profiled after |
| A deferred detection woke its process every 10 ms | Up to 50 ms on a long run queue | not separated |

## One host is not enough to judge this

Under random faults the same fabric used 23.6 of the 32 cores between faults on a slow day, with a run queue of 100 to 200. No deadline survives a wide fault then. So I moved the runs to 12 VMs of 8 cores, one per site,
where a few switches are late instead of all, and their logs show why.

| observation on 12 machines | change | result, one run each |
|---|---|---|
| After a site's partition healed, its two reflectors compared 400 KB of digests with 22 peers each, both ways, and rejoined the mesh after 2.5 s. On a saturated host each replay also waited for the previous comparison | All replays run at once. Comparisons are spaced in proportion to the table, and a reflector waits by its rank in its component | late moves after that heal (seed 1002): 757 and 193 before, 3 after |
| A reflector that resumed after 8 s served 1.6 s later, because it compares with all 23 peers first | Serve after one comparison per component | Removed. A resumed peer's list of its component is stale, and one saved scenario failed. Replaying from all first raised that scenario's failures from 20 to 49 of 300 seeds. Not solved |

## All reflectors start together

Fetching the switches' whole tables (`wrong-answers.md`) had been designed in the simulator. At full size every switch offers another version of a large tenant segment, because changes keep arriving, and
each reflector fetched up to 159 MB.

| seconds from the store's load to serving | kept disks | old disks | empty disks |
|---|---|---|---|
| one slow 32-core host: every version | | 18 | over 23 |
| the same: at most 16,384 records of versions, or two versions | 11 | over 13 | over 23 |
| the same: no fetch while every node is present | over 8 | over 12 | over 23 |
| 12 machines, 90d6f8c | 1.8 to 2.8 | 2.5 to 3.7 | 10.4 to 16.3 |
| 12 machines, with both changes | 1.7 to 4.3 | 4.3 to 7.2 | 10.4 to 12.0 |

The limit on versions cut the fetched bytes with old disks from 159 to 54 MB, and skipping the fetch to 15 MB. On the slow host the skip never applied: loading the stores took up to 6 s, the wait ended first, and the fetch then slowed the rest.
"Over" means that the next fault or the end of the run came first. **With empty disks, or on one slow host, the 10 s that a restart is given are still missed.** Each of 24 reflectors must merge and store 1.8 million records, on about 8 spare cores.

## Wrong guesses

- **Reflectors need a higher priority.** On the saturated host each got about a third of a core, and the latest switches shared one slow reflector. In one run I alternated the switches between `nice 4` and `nice 13`
  for four pauses of 3 s. Late moves were 765 and 279 at `nice 4`, and 879 and 1,123 at `nice 13`, which also had two late failovers. The switches starve instead.
- **The deferral's own wake-ups caused the first spike.** The profile gave them under 3 cores, and the table scans 10.

## Options not built

- **Keep sessions through a pause.** A paused process's kernel acknowledges, so TCP has no backoff and the 2 s limit of a suspension is not needed. It would not help after a partition, which chaos draws as often.
- **BFD without a session,** so that a returning reflector knows within 50 ms which switches are alive. It would remove the wait of a mass removal, and needs a third state in the reachable set on the wire.

## `reflector-outages.yaml` in release 0.4

One run on 32 cores that ran nothing else had 8,458 late moves of up to 10.1 s, and no other violation. Release 0.3 had 7,847. The timeline has no slow second after the pause. The fabric recovered 5.0 s after the restart with disks, and 7.9 s after that without,
and the moves' wait is before the first reflector (p99 6.0 s). A run with 2.4 cores stolen had 18,263. Nothing was changed for it.
