# Answer first, and fill afterwards

## Problem

A switch used nothing of a tenant segment before it had all of it. With 500,000 addresses, a move with a join took 117 to 162 ms in the median on 4 cores, and a restart grew with the table.
[The figures](../docs/large-segments.md#measured) are in the manual, and [the rules](../docs/protocol/lookups.md) in the protocol.

## Design

A partial import is an ordinary import of a subset. Its requests name its keys, and the reflector answers from a temporary table with only those. Digests, offers, confirmations, sweeps and
copies therefore needed no second implementation. New are only the staging of single keys, the hosting racks, and the swap at the end of a fill.

| option | why not |
|---|---|
| Ask one reflector per lookup | another one may have streamed a later record before the key was wanted. Asking all costs a message in a standby feed's next batch |
| Send a partial answer in chunks | the switch ignores a move that overtakes the record of its key, and then keeps the old record |
| Merge the fill straight into the live table | each repair would list every key so far, and a lookup state per record is needed when no one reflector covers the others |
| A partial answer in a scoped round | no lookup can follow until the recovery ends |

## What each step gained

Single runs of `large-segment-joins.yaml` on 4 cores of a busy host, where equal runs differed by a factor of 2. No run of the last row was made alone.

| step | move p99, ms | false detections | wrong forwarders |
|---|---|---|---|
| lookups, and fills at 400,000 records a second | 830, 466 | 646, 834 | 209 in the first |
| 200,000 a second, and rack counts before the first broadcast | 251, 186, 598 | 227, 146, 418 | 0 |
| the pass over a filled table in steps of 8,192 | 219, 199, 402, 772 | 12, 12, 52, 466 | 0, but for lost broadcasts in the saturated last run |
| a single fill spread over 5 s, and kept through a suspension | see the manual | | 0 |

The goal of 150 ms is met in one of three quiet runs. The fills still take over a third of the 4 cores. Without them the p99 is 21 ms.

## The wrong forwarders

Final broadcasts came from another switch than the designated forwarder. Those that were read were the first packet of their flow, before the final checkpoint, so that was not the cause.
The scenario has no earlier broadcast. Up to 32 switches then scanned 500,000 addresses at once for the hosting racks, which explains it: a switch that is silent for 25 ms is steered around.
Counting per rack from the first broadcast on keeps that scan. A table above 32,768 addresses now has its counts from the start, and no run on an unsaturated host has shown one since.

## What failed

- A suspension of 200 ms discarded a fill, as it does a join. At 1.5 million addresses the second attempt missed the deadline. A fill now waits until the session closes or the reflector is skipped.
- A restarted site was expected to gain, and did not: 5.6 to 6.0 s until it forwards, against a goal of 2 s. A threshold of 256 gave 4.4 to 5.2 s, but a cold start of 56 to 59 s instead of 45,
  60 MB more per reflector, and fills that outlasted the run. So the size of the tables is not the main cost. A site of 8 switches with the same 1.8 million addresses forwards after 1.4 s, of which its reflectors take 0.8 s.
  The rest therefore grows with the 125 switches that start on a busy host. That is not profiled.
- The cold start of `large-segment-joins.yaml` took 42 to 47 s in the quiet runs, against 15 to 19 s for 0.3. Lookups are not the cause: it is as slow without a threshold. The switches spend a third of the cores on merging streamed announcements.
- The time to forward still grows with the switch's own addresses: 0.87 s with 125,000 of them, because each passes through a lookup.
- A lookup without coverage survived 400 random seeds as a mutant. `TestLookupAwaitsBothSidesOfAPartition` catches it.
- The first ARP request built a map of every IP: 370 ms at 1.5 million. An open-addressed index of hashes took 159 ms, and 69 ms with prefetching and without double page faults.
