# A closed list of excuses

## Problem

The checker had grown one exemption per failing seed, some of them unnamed. At 83e89df it passed a reflector that acknowledges
before fsync, and one that serves without catching up under 6% loss. It reported a 2,009 ms outage as 75 ms, and a 5,513 ms move as 57 ms.
The promises now name seven excuses, and none may be wider than it was.

## What each old allowance became

| allowance | hid | now |
|---|---|---|
| a hop with over 5% loss or 125 ms counted as cut in every rule | lost and stale addresses, early timeouts, drops while cut off, unchecked routes | deadlines only |
| a copy was unreachable for 1 s after a heal, and during any partition however short | empty reflectors that served after 1.4 s | `recovery_timeout`, until 200 ms and two round trips before the answer |
| a change reached a disk after 1 s | acknowledgement before fsync, or without a replica | an acknowledgement puts the record on the sender's disk and on one peer's |
| only addresses that a node had held were required of it | a restart that misses what was acknowledged meanwhile | required too |
| only reflectors knew of a deletion | a deleted address that returns beside a switch that has the tombstone | any node |
| a rack stayed unattached for 500 ms after a link returned, and while its switch had no table | timeouts up to 500 ms early | the real detachment must last `address_timeout` |
| aging had 1.5 timeouts from the last fault of any link or session of the rack | addresses that never aged under repeated faults | 1.25 timeouts on any one link |
| dead ends, missed announcements and heavy impairment counted as no path | the worst samples | items 5 and 6, shown beside each figure |
| up to 3 broadcasts lost to 5% loss | | counted |
| a switch without a rack was no relay | | it is one |
| a lost background broadcast was ignored for 1 s after any fault anywhere | | only after one that can change that election |
| any `saturation` entry excused every deadline of the run, outside the checker | late moves on a host that only reports a long run queue | only periods that delay processes |
| two impairments with 50% loss added up to 100% | | 75% |

## Not wider than before

Read alone, items 1 and 3 excuse some things that 83e89df counted: a copy that was paused for a moment early in a long recovery, and a VM whose five announcements
were all lost. The checker applies the intersection. The old rule for copies stays as a second test, which also needs no recovery: a copy that has been reachable for 1 s is required of every answer.
Lost announcements stay counted. Of 600 `dense` seeds, each of the 5 that the old checker failed has the same counters in the new one.

A review found four places where the first version was wider after all. All are closed.

| allowance | 83e89df | first version |
|---|---|---|
| an address is still absent 1 s after its copy became reachable, without CPU time | `lost_addresses` | excused by item 6 |
| an answer lacks a copy from after the restart, without CPU time | a wrong answer | `late_moves` |
| a timeout takes effect after the VM has returned | for 1 s | for 1.5 s |
| the timeout of a later stay removes an address | `lost_addresses` | right, even if it was sent before it was due |

The promises define the last one as no violation if the timeout was due, so that part stays. By the same definition a timeout that was due stays right while a lack of CPU time delays it,
which 83e89df counted. Counting it again gave 3 false alarms in `saturation` seeds: a reflector that reads the mesh 3 s late gets the timeout and the next route in their true order.

Both checkers then ran on the same histories of the marker protocol, and each counter that only the old one raised was listed. In 24,700 seeds of ten distributions there were 10.
Eight are removals that follow the timeout of an interim stay. Two are routes that the old checker dated wrongly, as follows.

## Misread histories

A reflector of 83e89df took no route before it served, so the checker dated every change of a starting reflector by its serving instant. A recovering reflector now accepts and relays routes.
That gave false alarms in 6 of 2,600 `dense` seeds, and hid an isolated route that was replaced before the reflector served. The arrival of a route is now dated by the log.
This replaces the allowance for a route that waits in a starting reflector's table, which had no time limit.

The empty table of a switch that was still joining counted as a copy of a deletion that its former process had held. That gave false alarms in 2 of 500 `dense` seeds.

An acknowledgement proves that a disk has that stay or a later one. The checker took it for the stay itself, and so required a restarted switch to import the tenant segment
of a VM whose return to its rack no disk had. That gave false alarms in 2 of 3,000 `recovery` seeds.

The second test assumes that a copy arrives within 50 ms and a round trip. No design can meet that while input lags by more: in `saturation` seed 447 every copy was lost, a rack announced its VM again, and a reflector
whose mesh input lagged by up to 1 s served 78 ms later. Its inputs equal those of a run without that announcement. Such an answer stays counted as a wrong answer, as at 83e89df. Only under scaled timers is it `late_moves`.

## Readings that the text left open

| question | choice | why |
|---|---|---|
| Does a node's own downtime count as time without a chain? | no | after a kill of 3 s, any answer in the first 200 ms would be excused |
| May a chain pass through a switch? | no | a switch carries only the tenant segments that it imports, and for those it is a copy itself |
| Is a running switch excused because its only reflector refuses connections? | only after `recovery_timeout` | the copy's own process was not stopped |
| Which copies must a recovery find? | those that existed at its start | no flush can cover later ones. They have the deadline of a move |
| Does a cut-off switch's link work, for aging? | yes, once the switch has had a reflector since the deletion | it can probe. Before that it may not know the address |
| Does an answer that passes on a reflector's excused answer inherit the excuse? | a later join does, a restarted switch's first table does not | a join has no recovery of its own |

## Counted, although no design can always meet them

- **A brief heal.** Two partitions of 2 s, 1 ms apart, are two outages below `recovery_timeout`. If no packet is in flight in that millisecond, the node's inputs equal those of
  one outage of 4 s. So a design either answers in both runs, and is wrong in one, or waits in both, and never uses item 1. Waiting for ever breaks no promise, but it makes the timeout useless.
- **Sparse broadcasts under 5% loss.** Two broadcasts 1.1 s apart are both lost with probability 1 in 400 per lossy hop. Repeating them needs a filter in the rack, and duplicates are counted before any filter.
  A sender cannot tell a lost frame from a lost acknowledgement, so it risks either a duplicate or the gap. Promise 1 prefers the gap.

## Results with the protocol of 83e89df

| seeds | wrong answers | missed deadlines only | passed with item 5 or 6 |
|---|---|---|---|
| default, 1 to 3,000 | 2 | 0 | 66 |
| `recovery`, 1 to 600 | 3 | 0 | 9 |
| `loss`, 1 to 600 | 2 | 0 | 135 |
| `aging`, 1 to 600 | 34 | 0 | 28 |
| `saturation`, 1 to 600 | 8 | 5 | 294 |
| `dense`, 1 to 600 | 38 (old checker: 0) | 5 (5) | 110 |

With `recovery_timeout` at 1.2 s, below that protocol's own wait of 1.4 s, 15 of the 43 failed `dense` seeds still fail. The first saturation run had 37 seeds with missed deadlines.
That was the checker's error: input that is delayed at the end of a period stays delayed for up to 3 s after it.

| mutant of that protocol | scenario | seeds caught | unchanged |
|---|---|---|---|
| no wait for any fsync | `power-loss` | 6 of 50 | 0 |
| no wait for its own fsync only | `power-loss` | 0 of 400: the replica has the record, so no answer is wrong | 0 |
| no replica | `power-loss-with-one-lost-disk` | 2 of 25 | 0 |
| serves without catching up, under 6% loss | `empty-restart-under-loss` | 25 of 25 | 0 |

`--focus recovery` alone is a weak test of the first and third: 7 of 800 seeds against 2, and none of 400.

## Second review

A reviewer who wrote neither the product nor the changes read the later commits to the checker against the promises and against 83e89df. Four allowances were too wide. Each now has a clean and a broken history as its test.

| allowance | was | now |
|---|---|---|
| a switch sends on its own blackholed link | allowed, and not counted, whenever no session was within the limits of item 6 | only if the switch is really cut off, and the packet has no other path. Counted under its own key |
| a timeout that was sent before the detection of an isolation | explained a removal, even behind a two-way partition | only if item 2 lets it arrive |
| a switch's copy restores a location to an empty reflector | any switch that pointed there, the isolated sender included | only one that held an earlier stay |
| an old disk that is read after the answer | was no copy | is one, unless the record may be a new route |

The first hid a regression: a slow session is no isolation, so promise 2 applies. `adjacency-on-slow-path` fails 58 of 100 seeds, and none at 83e89df. The narrower rule also counts 7 of 600 `dense` seeds, and none of 3,800 default, `paths` and `recovery` seeds. The scenario has moved to `journal/open`.
The lax rule had an argument: with a long enough delay, a slow session and a partition give the same inputs. But that would be item 6, on a deadline that 83e89df counted.

The five scenarios that 83e89df excused wrongly:

| scenario | result |
|---|---|
| `announcement-missed`, `lag-dead-end` | the report shows the hidden samples, 5,419 ms and 2,019 ms, as excused |
| `power-loss` | a reflector that acknowledges before its commit fails 6 of 50 seeds, the real one none |
| `empty-restart-under-loss` | one that serves without catching up fails 25 of 25, the real one none |
| `serves-after-heal` | one that skips a source after half of `recovery_timeout` fails 4 of 25, the real one none |

The first two of these mutants are now in `cmd/mutants`.

### Suspected errors of the checker

| claim | decision | why |
|---|---|---|
| an excused absence is counted during the node's next restart | corrected | a process that has not served has given no answer |
| the removal of an old disk's location is taken for a later deletion | corrected where the lost deletion explains it | the held locations are then a subsequence of the true ones |
| one process removes a deleted VM's rack, and gets it again under a higher number | counted | a deleted address returns. The checker reads no numbers |
| an acknowledged record is a copy although its reflector has served its timeout since | corrected | the disk has the tombstone |
| an old disk is a copy although another disk has the timeout of its record | corrected | every copy of the later route is lost, and the timeout outranks what is left |
| an isolated route appears, although a reflector had logged that move before, or the removal is of another rack | corrected | another switch's route explains it |
| a withdrawal passes a one-way partition into a reflector without the address | corrected | item 2; nothing can be logged |
| a lagging reflector gives an earlier stay to an empty one, which reloads it | a false alarm that stays | each rule that was considered would also pass a real leak |
| a switch that was away beyond the retention is a copy for its own rack, even if the VM has left | counted | 83e89df counted it, so item 7 may not cover it |
| a restarted reflector has 5 s, but may not skip a source with 50% loss | item 6, up to the 10 s of 83e89df | item 1 and that deadline contradict each other |
| the same for a restarted switch | counted | it would be wider than 83e89df |

### Removed tests

Fifteen test names of 83e89df are gone, and no scenario. Each has a successor, which was read beside it.

| removed | successor |
|---|---|
| `CrowdedHostRequestsLongerDetectionWhileUnserved`, `StorageFaultEndsWithoutInput`, `SurplusIsOnlyTheRangeOfAKeyThatThePeerLacks` | the same assertions under a new name |
| four tests of replays | the same properties of cursors and of the floor |
| two of a joint start, and one each of a join, a drain, a saturated host, a query's bindings and rack digests | the same properties of markers, offers, joins and root digests. The old mechanisms are gone |
| `TimeoutInInterimRackKeepsAReturnedVM` | `VMThatReturnedDuringTimeoutInInterimRackIsLearnedAgain`, which is weaker: it allows one removal. The deferral of timeouts is gone by design, and the promises call that removal right |

The two changed tests of `test/security_test.go` are stricter: one also requires the refusal of the attach, and in the other the fabric already has the forbidden host's route.
`checkDisks` in the simulator's storage tests reads each disk directly, where the tests had read the table that was loaded from it.

### Figures that left something out

| key | left out | effect on one full-size history |
|---|---|---|
| `recovery_s` | moves after the undo, if any other fault was active or was undone later | none; 2 of 120 default seeds change, one from 0.03 to 1.78 s |
| `forwarding_s` | background traffic ended it before the probes passed | none; 2 of 120 seeds, one from 0.09 to 0.54 s |
| `lost_packets` | losses later than 1 s after the undo (10 s for `kill`), and all of disk faults and evacuations | 76,070 to 76,112 |
| `unicast_reordered` | move and restart flows | 1,710 to 2,716 |

`move_blackout_ms` is right, but its flow ends 1.1 s after the move, so a sample above 1 s is a lower bound. `recovery_s` waits for a switch that another fault has stopped, which can only overstate it.
