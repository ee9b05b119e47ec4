# Joins that forward before they are complete

## Problem

3% to 4% of the `dense` seeds missed a deadline. A temporary build printed every node's recovery state at each change, and a script took that of the late switch and its reflectors at the first violation.
In 46 of 55 late seeds a join waited for a node that was out of reach, and its reflectors had everything that any other node had. Meanwhile the switch forwarded nothing in that tenant segment.

The wait has two purposes. The switch must not take an older record than it has held, and it must not claim that an address is absent.
Only the first needs the frames to wait, and only if the switch has forgotten something: at a restart, or when it left the tenant segment.

## Design

A *provisional* table forwards by its records. A miss in it is unresolved, queries are `not_ready`, and the history has it as filling, so the checker's rules for partial tables apply.
It needs an answer from every side that is in reach, so it has no record older than a reachable node's.

| the switch | it takes a provisional table |
|---|---|
| has forgotten nothing of the tenant segment | once every source that is not silent is flushed |
| may have | once the silent sources are skipped, if the reflector waits only because it has lost its table |

A switch cannot know what its earlier process has held. But its start has recovered all of that, so it has held nothing above the highest VNI that its reflectors knew then.

**The first row flatters the simulator.** Its switches start before any tenant segment exists, and in 27 of those 46 seeds the late one had never restarted. In a fabric that has run for long,
it covers only the tenant segments with a higher VNI than any at the switch's last start. The second row applies to every switch, and ends a wait without a bound. Large tenant segments get neither.

## What each step gained

Late seeds among the 55 of `--focus dense --seed 971000000 --count 1500`, on which the design was tuned. Other seeds become late with each change of timing, so these counts are too low.

| step | late | |
|---|---|---|
| [rounds wait only for a reflector that flaps](bugs/recovery-waits-for-suspended-reflector.md) | 49, and 1 other | |
| any partial answer completes any join | 13 of all 1,500 | **rejected:** a wrong answer in 971001428 |
| the first row, with any one answer | 28 | |
| and the second row | 18 | **a wrong answer** in 1051000028: the history had the table as complete, without an address of a silent switch |
| logged as filling | 18 | a fill of more than 10 s is late, so some long waits count again |
| an answer from every side in reach | 22 | one answer could be [older than the other side's](bugs/join-in-mesh-partition-uses-old-location.md) |

## What failed

- **The second row for every wait of a lost table.** `deleted-address-returns-from-old-disks.yaml` got a deleted address back: the wait for all switches exists to prevent that. It stays, and so does the wait while a record is unproven.
- **Counting a left table as remembered while the switch keeps it.** It gained 2 seeds. That table lacks the tombstones that were collected before the switch left, so it does not stop a deleted address.
- **A table that proves its descent** from one that was complete for the switch, by the stored time of verification. Not built: that time moves four times per retention, and precedes the switch's first table.
- **Logging the imported VNIs** would extend the first row across restarts. Not built: a power loss, a rollback to 0.4 or a deleted file would each hide an import, and a first start cannot be told from a lost log.

## Causes, before and after

`--focus dense --seed 1071000000 --count 2000`, on which nothing was tuned. *Before* is c4f755eb. *After* has this design, the fixes of [flapping](bugs/recovery-waits-for-suspended-reflector.md),
[split racks](bugs/split-rack-announces-on-one-link.md) and [one-way links](bugs/restarted-switch-leaves-one-way-link-in-use.md), and the other changes of that hour, among them a narrower checker. A script classified each seed by its first violation.

| cause | before | after | why it remains |
|---|---|---|---|
| a join waits for the skip of a silent source | 19 | 12 | only that source may have what the switch has forgotten |
| a join waits for reflectors that have lost their tables | 17 | 8 | the same until the skip, or they wait for every switch |
| a join waits for the decisions on an old disk | 4 | 3 | those need the racks' answers. Not attempted |
| a join, for another reason | 3 | 4 | not traced |
| a move without a join, or a start | 3 | 3 | not traced |
| a next hop outlasts its failure | 5 | 5 | several causes. In one the link has 595 ms of delay, and in two a dead switch returns for at most 150 ms. Not attempted |
| a frame takes a failed link as a last resort | 2 | 3 | [a slow link gives the same inputs](bugs/open-forwarding-deadlines.md) |
| **late seeds** | **53, 2.7%** | **38, 1.9%** | **the goal of 1% is not met** |
| a wrong answer | 1 | 1 | 1071001357, in 10 of 10 timing streams of both builds |

In 18 of the 27 late joins that remain the switch had restarted, and in 7 more it had left some tenant segment. Even the rejected variant, which waits for no silent source at all, left 0.9% on its own seeds.
From seed 1051000000, of which some failures were read during the work, 2,500 seeds went from 76 late to 41, before the last two restrictions of the design.
On main afterwards, 3,000 more fresh seeds from 1081000000 had 54 late ones, 1.8%, and no wrong answer.

No seed of 1,500 default ones failed. With and without these changes, 600 `split` seeds, 400 `recovery` ones and 300 with `--routing --ip-reuse` pass, and the same one of 400 `on_demand` ones is late.

**A part of the gain is a weaker check.** While a table is filling, the checker demands the moves into the switch's racks, those after the answer, and the destinations of packets, but no other older record. It gives the fill 10 s.
A provisional table stays unconfirmed for as long as its reflectors are incomplete, which has no bound.
