# Which old records may be removed

## Problem

The floor of 0.3 asserted that a verified table had seen every older record, which is false after a lost disk. Its repairs were a new history, a lost history, a timed sweep, a list of lost sources
and the reinstatement of backups. Each deleted the only copy of an address in some history, or kept a deleted one. Six scenarios, two dense seeds and six scripts showed that.
The rule is now: time may cause a wait, and a live record leaves a table only on evidence.

## Options

| | version vectors | gaps (chosen) |
|---|---|---|
| evidence | a dot per record, and two vectors per tenant segment | a verified time and at most 64 gaps per table |
| cost per record | 8 bytes in memory, on the wire and on disk | none |
| cost per reflector process | an entry in every vector, for ever | none |
| the six scenarios and two seeds, 10 streams each | no wrong answer, 1 late run | see below |
| `recovery/k13_informed_switch_lacks_segment` | fails: the floor is known to every switch, and a vector only to the importers | passes |
| dense seeds 300000000 to 300000399 with a retention of 1.5 s: wrong, late | 3, 13 | 3 of the kind below in those 400 and none in the next 200; 29 of the 600 late |
| size | 450 lines without bindings, an upgrade, shared vectors or the wait for a rack | 1,310 lines added and 720 removed, with all of those |

0.3 has 0 wrong and 24 late runs in those 400 seeds. The prototype of version vectors is in commit 1ef0f932, as two patches for 0.3. It would need the suspects too, for that script, so it replaces only the gaps.
Neither design is smaller than the repairs that it replaces. What the new one gains is one place of decision: a switch no longer judges an absence.

With gaps, five of the six scenarios and both seeds pass in 30 streams. The sixth is late in 3.

| fresh dense seeds | wrong | late | the commit before this design |
|---|---|---|---|
| 310000000, 700 seeds | 1: 310000646, a deleted address that returns | 18 | not run |
| 320000000, 600 seeds | 2: 320000414, the same; 320000283, a skipped source | 26 | 320000283 wrong, and 31 late |
| 330000000, 400 seeds with a retention of 1.5 s | 1: 330000349 | 18 | not run; that seed is only late |

So the design keeps the only copies, and pays with a deleted address in about 1 of 650 dense runs. In 330000349 a rack denies a VM that has moved, and the reflector serves 7 ms before the route of a rack whose link has just returned.

## What each rule gained

The first build had gaps, and kept every record without evidence whose rack had no link. It had 9 wrong answers in the 400 seeds, all deleted addresses that returned.

| change | found by | result |
|---|---|---|
| A reflector that finds itself behind keeps its skips, and flushes its sources again instead of recovering | `join-waits-for-second-recovery` | the second recovery takes 1.4 s instead of 3.9 s; 9 of 10 streams wrong before, 1 after |
| A table keeps its history across that, and histories are joined | the same | none of 30 |
| Any instant at which the record was held counts, and not only the holder's verified time; a rack's earlier answer counts; inquiries start before the last flush | the 9 seeds | 1 of them remained |
| A switch remembers the arrival of a late claim, and offers a table again that falls behind | `recovery/new_history_sweeps_only_copy` | a pending record had reached no reflector, which then denied it |
| A tombstone on a switch answers an inquiry | the explorer, in 59 steps | |
| An inquiry makes a joining switch probe too | seed 300000084 | the rack had denied live VMs |
| A rack's denial waits for every switch, and leaves a tombstone | seed 300000249 | the VM's next stay was on a paused switch |

## Failed attempts

- **The whole time of a holder's last changes must be free of gaps.** That is exact, but one restart during an absence left a table without any evidence.
- **A first verification assumes the floor "start less the retention",** as the new history did. Every returning switch was then behind, and racks denied VMs that had moved to a rack without a link:
  both `new-history-hides-*` scenarios lost addresses in every stream. Only the copies of a switch with a stale floor are postponed now.
- **Postponing those of a switch that knows no floor.** `new-history-hides-copy-of-returning-switch` needs such a copy within 1 s, and `TestCollectedAddressDoesNotReturnThroughEmptyReflectors` forbids one.
  The reflector's inputs differ only in that floor, so this is a choice and no proof.

## The switches remember their racks' answers

The next section describes the state before this change. It had left one option untried, to store the racks' answers. A reflector's are in memory, and the restart that makes the gap also erases them.
But a switch of the rack knows the same: when its link last worked for 1.5 s while it served. If that was at least 1.5 s after the record was held, and the switch lacks the record, the VM had left.
This is the existing rule of a rack's denial, from a second witness, so the record still leaves only on evidence. It costs 16 bytes a link and one message, and replaces only merges without evidence.

| change, in this order | `…-from-a-gap`, wrong of 30 streams | `…-from-old-disks` | the explorer with five events |
|---|---|---|---|
| none | 30 | 18 | fails in 39 steps |
| the RackDenial | 0 | 18: the rack's switch returns after the merge | fails in 43 steps |
| an inquiry is repeated for a source that loses its session | not run | not run | passes, 188,029 states |
| a RackDenial also withdraws an unproven record | 0 | 0 | passes |

The 43 steps were a second bug, which the expected failure had masked. The reflector was cut off after it had flushed its switches, and took 500 ms without a Denial for their answer.
It now merges only if every source has had a session since the inquiry, or is skipped. `TestSmall/collection` has all five events again, with the same oracle. The model's switch answers for its rack only in its first life.

Rejected by reasoning: to hold a record out whenever a current table lacks it. The reflector's own history would then prove the withdrawal, so that is a removal without evidence under another name.

[Two histories](indistinguishable-histories.md) show why the return without such a switch remains, and the denial that precedes the next route. [The skipped side](bugs/return-round-ignores-omissions.md) is fixed.

## What remained before that

**A deleted address can return.** Take a switch that gets a record, and is cut off. A reflector restarts, the floor passes, the rack loses its links, and the switch returns.
In one history the restarted reflector had acknowledged the record alone, and its disk is old. In the other its disk is intact, and the record was deleted and collected.
Every node in reach has the same state in both, because an old disk looks like a current one and a collected tombstone leaves nothing. An old disk is such a holder too.

That shows that one answer must serve both histories, but not which. An earlier version of this entry said that guarantee 4 requires the record, and widened the explorer's oracle for that.
But excuse 7 counts a copy that was away for the retention as lost, and allows the return only while no reachable node knows of the collection. A reflector with a suspect always knows.
So the return is a bug, and the oracle is that of 0.3 again. The search with an isolation, a deletion, two ticks and a restart fails in 39 steps, and is an expected failure (`TestKnownReturnOfADeletedAddress`).
`TestSmall/collection` searches any four of those five events, so no search goes beyond that counterexample with all five. The large searches and long walks were not run with this oracle, and may find it too.

Five rules were tried on 32 saved scenarios of this class and the two seeds, with one timing stream each. To *hold out* is to keep the suspect in memory, and to serve without it.

| rule for a suspect without evidence | 310000646, 320000414 | saved scenarios |
|---|---|---|
| hold it out until its rack answers | both right | `sweep-after-discarded-tables` loses 20 addresses, and `only-copy-behind-floor-links-down` 7 |
| the same, only for the own disk | both right | the same |
| hold it out until every switch is heard | both right | `sweep-after-discarded-tables` loses 20 |
| the same, only for the own disk | both right | the same |
| merge it, and tell each switch first that it is unproven (chosen) | the first is wrong in 3 of 8 streams instead of 8, with 1 violation instead of 4 or 5; the second is unchanged | all pass |

Holding out fails because a reflector that serves without a record of its own disk has lost it, whether or not its rack can receive traffic. The chosen rule removes only on evidence.
It does nothing if no table has any, as in 320000414 and the shrunk forms of both seeds (`deleted-address-returns-from-a-gap` and `-from-old-disks`). The unproven records are in memory, so a restart of every reflector forgets them.

Not tried: to hold a record out only if a connected switch imports its tenant segment and lacks it, and to store the racks' answers.

**A rack's denial can precede the next route** (330000349, `denial-precedes-route-of-moved-address`, 16 of 30 streams). No repair was tried.

**A starting switch can skip a side** (320000283, `join-skips-side-between-two-partitions`, every stream). A VM is created on the far side of a partition, and a second partition starts 0.5 s before the first ends.
The switch completes without it 1.5 s later. The commit before this design has the same fault, and no repair was tried.

**A join can wait 1.5 s** for a serving reflector that has found its disk old (`discarded-disk-serves-before-the-rack-announces`, 3 of 30 streams). Only the tenant segments with suspects would have to wait.

**A late claim is remembered only by the switches that had the tenant segment at its arrival.** One that joins afterwards counts the record from its claim time.

0.3 takes a store with gaps for corrupt, and sets it aside. A separate file would avoid that, but could not be committed together with the table.

## Fresh seeds

With the unproven records (2cdbdbe8), from seed 400000000: 2,500 default seeds have no wrong answer and 1 late run, and 2,500 dense seeds have 3 wrong and 83 late (3.3%).
Each of the three is wrong without the unproven records too, and right with 0.3, whose timing and checker differ.

| dense seed | wrong answer | saved scenario |
|---|---|---|
| 400000368 | Every disk is lost, a reflector later restarts from a disk from before that, and a deleted address returns | the kind of `deleted-address-returns-from-a-gap` |
| 400000715 | The reflectors serve without the old location of a moved VM, 1 ms before the route of its next rack | the kind of `denial-precedes-route-of-moved-address` |
| 400001363 | A switch times an address out 1.35 s after its VM has left, with an `address_timeout` of 1.53 s. The retention is 10 minutes, so no collection is involved. The cause was not found | `timeout-precedes-the-address-timeout` |

`move-misordered-after-start-behind-long-delay` was listed together with this design, but is older: it is wrong in 2 of 700 streams at the commit before, and in 5 of 700 now. Those counts are too small to show a rise.
In stream 7 a switch confirms the earlier rack 246 ms after the move, within the injected delay, and that route outranks the later one for 110 ms. Why its number is higher was not traced.

With the racks' answers on the switches (11bbdd91), from seed 520000000: 1,500 dense seeds have no wrong answer and 41 late runs (2.7%). The first 300 of them ran before the last rebase.
1,000 default seeds, and 300 each of `aging` and `recovery`, have no violation. At the former rate of 1 in 800, 1,500 seeds are clean in 15% of campaigns, so this shows no regression and proves no gain.
