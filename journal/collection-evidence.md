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
| `known/k13_informed_switch_lacks_segment` | fails: the floor is known to every switch, and a vector only to the importers | passes |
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
| A switch remembers the arrival of a late claim, and offers a table again that falls behind | `known/new_history_sweeps_only_copy` | a pending record had reached no reflector, which then denied it |
| A tombstone on a switch answers an inquiry | the explorer, in 59 steps | |
| An inquiry makes a joining switch probe too | seed 300000084 | the rack had denied live VMs |
| A rack's denial waits for every switch, and leaves a tombstone | seed 300000249 | the VM's next stay was on a paused switch |

## Failed attempts

- **The whole time of a holder's last changes must be free of gaps.** That is exact, but one restart during an absence left a table without any evidence.
- **A first verification assumes the floor "start less the retention",** as the new history did. Every returning switch was then behind, and racks denied VMs that had moved to a rack without a link:
  both `new-history-hides-*` scenarios lost addresses in every stream. Only the copies of a switch with a stale floor are postponed now.
- **Postponing those of a switch that knows no floor.** `new-history-hides-copy-of-returning-switch` needs such a copy within 1 s, and `TestCollectedAddressDoesNotReturnThroughEmptyReflectors` forbids one.
  The reflector's inputs differ only in that floor, so this is a choice and no proof.

## What remains

**A deleted address can return.** Take a switch that gets a record, and is cut off. A reflector restarts, the floor passes, the rack loses its links, and the switch returns.
In one history the restarted reflector had acknowledged the record alone, and its disk is old. In the other its disk is intact, and the record was deleted and collected.
Every node in reach has the same state in both, because an old disk looks like a current one and a collected tombstone leaves nothing. Guarantee 4 requires the record in the first, so it returns in the second, until its rack answers or it ages out.
An old disk is such a holder too. The explorer has no racks, so its oracle accepts that return after any restart of a reflector (`forgetDeletion`).
The window is narrow: the holder must have had the record only within a gap, or the tables that had it must be out of reach. In 310000646 and 320000414 every disk is old, and a switch with the evidence returns after the verdict. In 300000028, with a retention of 1.5 s, the holder had the record only within a gap.

Two changes would narrow it, and neither was tried. A switch that returns with evidence could refuse such a record instead of trusting the reflector. And the racks' answers could be stored.

**A join can wait 1.5 s** for a serving reflector that has found its disk old (`discarded-disk-serves-before-the-rack-announces`, 3 of 30 streams). Only the tenant segments with suspects would have to wait.

**A late claim is remembered only by the switches that had the tenant segment at its arrival.** One that joins afterwards counts the record from its claim time.

0.3 takes a store with gaps for corrupt, and sets it aside. A separate file would avoid that, but could not be committed together with the table.
