# The checker observes routes and disks, and excuses a brief chain

Nothing here repairs the product. Ten scenarios were errors of the lab, and seven are **reclassified, not fixed**.

## Problem

0.3 had ten scenarios that failed although every node was right. The checker saw only table changes. It inferred from them whether an isolated route had arrived, and what a disk had held.
Each false alarm had added an exception: for lagging reflectors, reloaded disks, discards and unlogged withdrawals. Each exception could hide a real route too.

## Options

| question | chosen | rejected, and why |
|---|---|---|
| which routes arrived | a reflector logs each record of a switch that changes its table, with the sender | every applied record: a restart of 24 reflectors would log 43 million more, and each has an acceptance or a load elsewhere |
| two stays in one rack | a 32-bit hash of the version, compared only for equality | sender and rack alone: a copy from a third switch has no useful sender. An unknown hash counts as the isolated route, so a wrong version hides nothing |
| what a disk held | one record per loaded address | a flag on the table change costs no bytes, but misses a record that loses a merge or is discarded while it is loaded |
| a kept disk | must still hold what was acknowledged, or held for 1 s | loads alone: a store that loses an acknowledged record loads nothing, which would excuse it |
| a timeout of a stored location | a reflector logs each tombstone that it applies | the search for paths over which the tombstone may have travelled, which is deleted |
| excuse 2 | an open path at the time of sending, and an arrival within 500 ms and the injected delay | the time of sending alone: it would excuse a route that TCP holds until the heal, which is what the lease prevents |

Loading 1.8 million addresses logs 11.3 MB. That took 76 to 78 ms on four busy cores, in three runs of synthetic tenant segments of 20,000. The check of a full-size history was not timed again.

## The brief chain

A heal that delivers nothing gives a recovering node the inputs of an unbroken partition, in which it must serve. So no design passes both histories.
The bound is 50 ms, the round trip of the fastest chain, and the way back from its last relay. A fixed second would excuse heals that a probe does see.
The checker's older bound on a round trip adds the slowest reflector even if it is no part of the chain, and reached 1.08 s in one scenario.

| scenario | streams of 30 that need `item_1_chain_too_brief` |
|---|---|
| `brief-heal-during-recovery`, `heal-of-15-ms-with-intact-disks`, `chain-ends-before-the-skip` | 30 |
| `heal-as-long-as-the-delay` | 29 |
| `heal-of-1-ms-before-every-switch-is-skipped` | 26 |
| `heal-of-11-ms-with-an-old-disk` | 23 |
| `heal-of-40-ms-through-a-switch` | 22 |
| `switch-returns-before-its-reflector-pauses`, with the nodes of 0.3 | 1 |

No stream of these has a violation. Two scenarios are outside the excuse, and are bugs of the product:

- `join-waits-for-second-recovery` follows the discard of an old disk.
- `source-skipped-during-own-isolation` fails in streams 3 and 6 with the nodes of 0.3. Two reflectors are isolated for 4.2 s, and so skip the switch with the only copy. A restarted switch had a chain to that one for 310 ms,
  through two other reflectors. One of those then loses its disk, and the other is paused. The first two answer the join 1.8 s after the chain has ended: their silence says nothing about the joining switch's chains.

## The emulator

It queued the close of a connection behind a retransmission, and took the peer's KEEPALIVEs meanwhile. Bytes that arrive on a closed connection now reset it, as on Linux.
`closed-connection-acknowledges-keepalives` goes from 1 of 30 streams to none, with the nodes of 0.3 too. No saved scenario changed its result.

## Is the checker as strict?

- Before 15 test cases of the deleted inferences went, the broken history of each was run with its table change logged as an acceptance. Each was still a violation.
- With reflectors that ignore the lease, the old and the new checker report `isolated_advertisements` in the same 13 of 500 seeds. That is now the mutant `reflector-ignores-the-lease`.
- `TestEachNewLocationOfAReflectorHasALoggedOrigin` fails if a merge logs no acceptance.

## Wrong guesses

- Every location that a kept disk loads seemed to be a copy, unless its own timeout had arrived. `dense` seed 310000198 refuted that within 600 seeds: the tombstone of a later stay beats it too.
- `source-skipped-during-own-isolation` seemed to be covered, because it passed 30 streams. It counted no brief chain: another change had shifted its timing.
- `answer-outlives-its-readiness` survived in a setup whose missing record is a deletion, which a reflector streams into the staged answer. A new address is only offered, and `TestAfterSetup/outdated-empty-answer` finds its loss in 42 steps.
  One more preemption in the former setup is no test: the unchanged program fails it too, because the explorer may delay a Readiness for longer than a skip.
- The deadline for an excused older location used the last table change of its instant. So a location that was replaced at once seemed to last as long as its successor:
  8 of 30 streams of `new-history-hides-copy-of-detached-rack`, and none since.

## Open

A switch that repeats a version from before the load, just after its isolation has begun, can be blamed for another switch's copy of that version. That was reported for one stream of `join-waits-for-second-recovery`, and did not recur in 30.
A rule that ignores a copy which its sender has held since before the isolation passed a unit test, but is not adopted without a reproduction.
