# An exhaustive explorer of the real code

## Problem

The rules for markers, staged joins, the floor and the lease were reasoned, not tested. Random simulation reaches an order of six or seven
faults and deliveries too rarely, and its lab always numbers a managed VM by the wall clock. A model in another language would check a
transcription. So `internal/lab/explore` runs `replica`, `readiness` and `peering.Lease` themselves, under thin hosts.

## Design

| question | choice | alternative, and why not |
|---|---|---|
| copying a state | Each distinct state of one process gets a number, and each (state, input) runs once. A process is rebuilt by a replay of its inputs. A state of the fabric is a tuple of numbers | A deep copy by reflection needs interior pointers (`*link` into `Peer`, `*Table` into `Import`) and writes to private fields. It was not built |
| time | Each input has a later instant, and the fingerprint keeps only the order of past instants. Fabric time moves in steps of one retention | With real instants no two paths merge |
| interleavings | All of them for one fault. For more, a fixed schedule with a bounded number of preemptions | All of them with one move and one partition on five sessions passed 5 million states, from only 3,823 states of processes |
| deep orders | Random walks of the same model, shrunk by deleting events. Each result became a `Setup` with a small search behind it | A search from the start: any three events on four sessions passed 5 million states at depth 40 |
| liveness | Backward reachability of a final state over the edges of deliveries and repairs, and a check of each idle state | Following one fixed schedule would report a busy loop that another stream ends |
| the lease | Its own model, with real milliseconds across the wrap of a stamp. The fabric's model only chooses whether a route has expired | Ranks cannot express 500 ms |

A new transition of a process costs about 60 µs, of which the fingerprint took 45% and the replay 25%. A cached one takes about 1 µs with its checks. In the
configuration `partitioned-join`, 306,000 runs of real code serve 11.8 million transitions. Where every fault makes new counters, as in `collection`, the ratio falls to 7.

The oracle never reads a node's opinion of a peer. When a node loses its table, it notes what each other node holds. A holder is excused when it stops, is away for a retention, or
has no chain of reflectors to that node while some source is skipped.

## Results

`go test ./internal/lab/explore -large -v`, one core per configuration on a loaded 32-core machine, at ab4a698. None has a violation. R and S count reflectors and switches.

| configuration | R, S | events | preemptions | states | depth | seconds |
|---|---|---|---|---|---|---|
| `restarts` | 1, 2 | a move, a crash of each kind | all | 561,734 | 41 | 3 |
| `lease-expiry` | 2, 2 | a move, a deletion, an expiry | all | 173,870 | 28 | 2 |
| `partitioned-join` | 2, 1 | a deletion, a switch's crash, a partition | 2 | 9,790,333 | 89 | 65 |
| `old-disk` | 2, 1 | a deletion, 2 retentions, a reflector's crash | 1 | 619,535 | 85 | 12 |
| `any-preemption` | 2, 1 | any 2 of different kinds | 1 | 3,478,156 | 75 | 34 |
| `any-two-events` | 2, 2 | any 2 | 0 | 2,086,210 | 123 | 40 |
| `chain` | 3, 2 | 3 of moves, partitions and crashes | 0 | 2,028,472 | 100 | 56 |
| `collection` | 2, 1 | a deletion, 2 retentions, 3 crashes | 0 | 7,061,268 | 129 | 137 |
| `imports-all` | 2, 2 | 4, with retentions | 0 | 3,124,977 | 90 | 73 |
| lease | 1, 1 | 2 BFD packets each way, 7 steps of time | all | 2,669,278 | 23 | 22 |

The ordinary tests search about 850,000 states in 11 s of CPU time, or 45 s with `-race` and `GOMAXPROCS=2`. A core makes about 250 walks a second.
All 22 mutants with the key `explore` are caught. Several first survived bounds that had seemed sufficient, and needed a further event, a preemption or a `Setup`.

## What it found

Random walks found these, at rates between about 1 in 3,000 and 1 in 65,000, apart from the renewed lease, which came from reading a false alarm. Most need five or more events, which no search from the start affords.

| defect | effect | fix |
|---|---|---|
| Staged records were invisible to markers, and not offered after the commit | a switch and its reflectors differed for ever | discard a staging when a contributing feed closes |
| A staged answer outlived the Readiness under which it was given | a deleted address returned | ask again after a change of Readiness |
| A direct marker covered a reflector that returned from being skipped, although that one had not flushed its own switches | a step back, without any collection | only a whole round covers a reflector |
| Two reflectors each left a slow switch to the other, as their paths to it failed in turn | an incomplete table was served | the skip of a switch restarts the round |
| A staged record survived the collection of its tombstone, which was not streamed before the subscription | a deleted address returned for ever | a rising floor restarts the staging |
| A switch behind the floor collected the only tombstone (excuse 7, but avoidable) | a deleted address returned | it keeps its tombstones until the sweep |
| BFD renewed the lease of a route however long that stayed in the stream | a deleted address returned | a route expires after the retention |
| A migrated managed VM had the previous number plus one, so a new record could be below the floor | an acknowledged move was discarded | the API uses the wall clock; see below |
| A left table was not offered while a reflector that held it seemed connected | a step back across a leave | see below |

## Later repairs

Old numbers ([K10](bugs/k10-low-sequence-lost-after-restart.md)) are `TestWalks/revisions`, and left tables ([K11](bugs/k11-rejoin-returns-older-location.md)) `TestAfterSetup/left-table`.
The explorer's reflector does not wait for racks or switches after a loss of every table. Only the simulator and the scripts cover that.

## Limits, and wrong guesses

- One address cannot show a defect between chunks of an answer, between tenant segments, or in bindings.
- Skipping ends at the instant at which a path returns, and a holder that was excused once stays excused. The promise is stricter: 200 ms and two round trips before the answer.
- With `Unbounded`, the output of one input arrives as a whole. Only a preemption splits it.
- The first walk chose uniformly among all steps. That spends the bounds in the first few steps, and its traces could not be shrunk. A walk now chooses
  a kind of event by weights of its own, often in an idle state.
- The hosts and the oracle gave false alarms too: a route that stayed unacknowledged for two retentions, a session that stayed suspended for ever, a disk from a history that an earlier crash had
  discarded, and a later floor taken for a collection that every node had forgotten. `Client.IsComplete` changes state, so calling it outside the replayed inputs made a replay diverge.

## Scoped rounds

With one tenant segment the round over the whole table ends no later than a scoped one, so no join depended on the latter. `HasLargeTable` adds a tenant segment whose answers are withheld.
`TestScopedRounds` then searches 340,000 states, and 36,000 random walks ran with it. Neither found a violation, and 9 mutants of scoped rounds are caught.

Two more survived, and are not listed. A round that starts without every reflector is abandoned or waits anyway. A scoped marker that counts as a flush of the whole table needs a second address to show.

## Repeated deletions, and reading the disk

`Bounds.Repeats` lets a rack announce its first deletion again. The simulator found that hole first. The search needs 14,769 states for it (`lost-history.md`).

`RestoresOnTimers` makes the reading of a reflector's record and the end of its restore two free choices. A search of 579,000 states found nothing.

## Three failing walks

Two of these were first read as false alarms. By the promises, only one is.

| walk | cause | repair |
|---|---|---|
| `restore`, seed 2062 | The check. A switch collected a tombstone that no reflector had, while no node had a live record. No promise needs that tombstone, but the oracle knew only of collections by reflectors | Such a collection counts too, so the floor must stand for that deletion from then on. With a live record on any node or stopped reflector's disk, it is still a violation |
| `scoped-chain`, seeds 860 and 1170 | The product. A switch kept a deleted address for as long as a reflector was absent, although its own reflector had collected the tombstone. Excuse 7 ends once such a node is reachable. The sweep takes `verifiedAt` equal to the floor for a discarded table, but the floor of an intact one also reached that value, after one retention without a reflector | The floor stays 1 ns below the stored time. A flag would have changed the store and the wire format. The check is unchanged. `TestAfterSetup/sweep-without-a-reflector` |
| `chain`, seed 5724 | The product. A switch had deferred its request for an offer, and then got the record otherwise. After the reflector's restart that offer equaled the table and confirmed it, so the switch offered nothing. The reflector served without an acknowledged address | A pull that outlives the reflector's incarnation needs an answer. `TestAfterSetup/offer-before-restart` |

Each repair of the product has a mutant.

If the reachable reflectors really have lost their tables, they now wait for the absent one ([K12](bugs/k12-deleted-address-stays-without-reflector.md), `TestAfterSetup/sweep-after-lost-table`).

## The skip of a switch, and revocations

A Revocation repeats the round in most orders in which the skip of a switch does, so the mutant `round-survives-the-skip-of-a-switch` survived a search without preemptions. One preemption separates the two rules:

1. R2 has no path to a slow switch, and gives R1 a partial answer.
2. That path returns, but their session is delayed, so R2 revokes nothing yet.
3. R1 loses its own path and skips the switch, to which a chain has always existed.

Without `skipCount`, R1 then serves an empty table. `TestAfterSetup/switch-skipped-in-turn` finds that in 41 steps. A mutant that ignores revocations survived `TestAfterSetup`, and is not listed.

The mutant `answer-outlives-its-readiness` had stopped compiling. Repaired, it survives `TestAfterSetup/outdated-answer` and every other test of the explorer; [another setup](observed-routes.md#wrong-guesses) catches it.
`TestJoinIsRepeatedAfterAChangeOfReadiness` in `internal/edge` fails with it.
Of the other 57 mutants, 56 are caught within 800 seeds. `timeout-ignores-lost-history` survives its scenario, and `TestRecordFromBeforeALossOfHistoryDoesNotTimeOut` fails with it.
`restarted-switch-answers-without-routes` needed another scenario: its former one showed nothing in 400 seeds.
