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
| A reflector that had just resumed reported almost no switch as reachable. Every switch dropped and restored all 9,000 next hops: 26 million changes | More than 160 removals wait for 250 ms, or until at most 32 are left | `updateNextHops` 3.7 to 0.5; 26 million changes to 1 to 5 million |
| A reachable set cost 1,500 map lookups and cache misses per feed | Each feed keeps a sorted list, and only the differences are looked up | `receiveReachability` took 1.8 before. Not profiled after |
| At the start of the outage each switch scanned its whole table, for an upload to the other site's reflector. The run queue then put off detections: a rack took 710 ms to notice a killed switch | An index of the own racks' records, which aging uses too | `continueUpload` took 10.1 during the pause. The index removes the scan |
| Changes that arrived between a switch's replay and its subscriptions waited for the comparison of digests, three switches at a time | A reflector feeds a switch unfiltered for 4 s after a replay. On a saturated host the switch puts off its comparison for 1 to 3 s, and subscribes only to joins | about 8 cores of comparing leave the first second |
| Each resumption recomputed the topology | One update answers all that wait | `updateTopology` 1.3 to 0.2 |
| Each closed session visited 9,000 tenant segments | One pass per 200 ms for all of them | `removeClient` 1.2 to under 0.2 |
| Each session sorted its racks' tenant segments | Merge the sorted lists | 0.9 before. Not profiled after |
| A deferred detection woke its process every 10 ms | Up to 50 ms on a long run queue | not separated |

## Wrong guesses

- **Reflectors need a higher priority.** On the saturated host each got about a third of a core, and the latest switches shared one slow reflector. In one run I alternated the switches between `nice 4` and `nice 13`
  for four pauses of 3 s. Late moves were 765 and 279 at `nice 4`, and 879 and 1,123 at `nice 13`, which also had two late failovers. The switches starve instead.
- **The deferral's own wake-ups caused the first spike.** The profile gave them under 3 cores, and the table scans 10.

## Options not built

- **Keep sessions through a pause.** A paused process's kernel acknowledges, so TCP has no backoff and the 2 s limit of a suspension is not needed. It would not help after a partition, which chaos draws as often.
- **BFD without a session,** so that a returning reflector knows within 50 ms which switches are alive. It would remove the wait of a mass removal, and needs a third state in the reachable set on the wire.
