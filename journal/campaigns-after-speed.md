# Campaigns after the work on speed

The same fresh seeds ran at a7c49262, before that work, and at ca18f48e. A cell has the runs with a wrong answer, and those with missed deadlines only.

| distribution | first seed | seeds | a7c49262 | ca18f48e |
|---|---|---|---|---|
| default | 960000000 | 1,000 | 0, 1 | 0, 1 |
| default, with `--routing` | 960010000 | 400 | 0, 0 | 0, 0 |
| `dense` | 960000000 | 300 | 0, 8 | 0, 6 |
| `dense` | 960100000 | 1,700 | 1, 61 | 2, 60 |
| `on_demand` | 960020000 | 500 | 0, 1 | 0, 1 |
| `recovery` | 960030000 | 300 | 0, 1 | 0, 1 |
| `saturation` | 960040000 | 200 | 0, 1 | 0, 1 |
| `fills` | 960050000 | 200 | 0, 0 | 0, 0 |
| `timers`, which draws other timers in each build | 960060000 | 300 | 0, 1 | 0, 1 |
| each of `aging`, `extreme`, `loss`, `paths`, `regions` and `split` | 960060000 | 300 | 0, 0 | 0, 0 |
| `large` | 960060000 | 20 | 0, 0 | 0, 0 |

| dense seeds with the counter | a7c49262 | ca18f48e |
|---|---|---|
| `late_moves` | 63 | 60 |
| `late_withdrawals` | 6 | 6 |
| `late_broadcasts` | 1 | 1 |
| `lost_addresses` | 1 | 2 |

Equal sums can hide a regression, so each seed that failed only in the new build ran under further timing streams in both.

| seed | failing streams before, after | verdict |
|---|---|---|
| 970000193, from another campaign | 0 and 30 of 30 | **a wrong answer, [fixed](bugs/floor-replaces-tombstone.md)** |
| 960100627 | 0 and 13 of 15, around 32073e03 | **late moves, [fixed since](bugs/recovery-waits-for-suspended-reflector.md)** ([below](#a-recovery-waits-for-a-suspended-reflector)) |
| 960101148 | 21 and 19 of 100 | an older wrong answer |
| 960040155, `saturation` | 97 and 93 of 150 | no change |
| 960100068, 960100094, 960101040, 960101144, 960101120, 960101241 | differ by at most 2 of 10 | no change shown |

Random seeds never have the 1,024 relays from which a session [only offers them](returning-sessions.md#one-replay-at-a-time). With that bound at 0, 500 dense seeds from 960100000 have no wrong answer and 21 late runs, against 19.

## A recovery waits for a suspended reflector

In 960100627 every reflector has lost its table, and one is cut off for 0.8 s shortly before the others finish. They used to skip it and serve at 10.2 s. Since [rounds outlast a flapping reflector](flapping-reflectors.md) they serve at 10.5 s, after its return, and joins miss their deadline.
That is the cost of that design, which the sums above do not show. No repair was tried. `journal/open/recovery-waits-for-suspended-reflector.yaml` fails in 33 of 45 timing streams.

## The wrong answers of older causes

Each also fails at a7c49262, in about as many timing streams. All need a reflector's old disk. The kinds are from the traces of the first violation, and no repair was tried.

| dense seeds | `tombstone_retention` | kind |
|---|---|---|
| 881000340, 881001324, 920001668 | 1.1 to 2.8 s | a record from before the collection is merged [without evidence](collection-evidence.md), so a deleted address returns |
| 881000226, 960100806 | 1.7 s | a reflector drops the old location of a VM that has moved, and serves before the route of its present rack |
| 960101148 | 10 minutes | every newer copy is lost, and the [old disk counts as intact](bugs/restart-of-all-nodes-serves-empty-table.md), so nodes serve before the racks' routes have reached them |

881000340 and 920001668 [had evidence](bugs/copy-of-old-disk-loses-its-evidence.md), and are fixed. [A later entry](remaining-wrong-answers.md) has the state of each.

## The last campaign

At d1d727ca, from seed 961000000. [The manual](../docs/guarantees.md#known-violations) has the counts. Of the 40 late dense runs, 39 have `late_moves` and one `late_withdrawals`.
The late `on_demand` seeds 961000039 and 961000131 fail as often at a7c49262.

## Mutants

All 169 mutants ran, in four parts on the newest commit of their time. One survived: `recovering-reflector-removes-hosting-rack`, which a7c49262 catches. Its scripted test makes a switch ask a recovering reflector for a table by leaving a lookup unanswered,
and a returning session now asks only for the missed keys. 20,000 unanswered keys did not restore that either. The script stays, and `TestOnlyACompleteReflectorRemovesHostingRacks` now catches the mutant.
