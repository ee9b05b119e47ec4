# Moves into a rack that a partition splits

## Problem

About a third of the late moves in `fault-campaign.md` needed no loss. The LAG sends all five announcements of an unmanaged VM on one link, and hashes each probe
reply to any link. So the switch that has reflectors may get neither.

Sending them on every link would end the whole class. It was not done, because the racks stand for stock servers.

## Changes

A first version of `--focus split`. The rows are cumulative, and the last two also include unrelated changes.

| change | seeds with `late_moves` |
|---|---|
| none | 142 of 2,495 |
| Ranks use thresholds of 1/3 and 2/3 instead of one half, and an isolated switch with a reflector outranks one without. The rack announces again when a link becomes standby | 49 of 2,500 |
| The first retry sends 8 probes. An overdue task relays the announcement | 13 of 1,364 |
| 8 probes at once if a sibling is cut off. A relay asks for an echo, which starts the survey. A managed VM is announced until each link has answered | 26 of 3,485 |
| The confirming probe is sent 8 times. A switch relays the route itself. Two checker corrections | 8 of 2,485 |

A route is relayed only after a reflector has returned it. The first draft relayed it when it was advertised, which would have let a switch that had not yet noticed its isolation
advertise through a sibling. The second relayed it at the acknowledgement, which can precede the detection of the partition. Now the last 32 wait for 800 ms.

**More ranks made one saved scenario fail.** Each rise in rank restarted all announcements, and each RARP invalidates the outstanding probe, so learning starved on a link
with a round trip of 98 ms. A rise now restarts them only if it brings a link or a reflector, and a RARP replaces the probe at once.

## Checker corrections

Each was reviewed by the checker's maintainer, and has a test in which the counter still fires.

| false violation | rule now |
|---|---|
| A join was timed from a move into a rack without links | The rack must be reachable |
| The LAG had to avoid a better connected switch for 10 s after its restart, or its reflector's | It may prefer it as soon as it serves |
| A confirmation made while cut off had to lead to a route | Promise 5 forbids that route |
| The acknowledgement of a VM's first stay counted for a return of a few milliseconds | The return needs an advertisement of its own |

## Open

`slow-paths.md` has the later changes to both paragraphs.

An answer to a retry only starts a second probe. If the link becomes standby before that one is answered, the rack sends nothing more on it, and this side of the
partition does not learn the move until the heal. Advertising on the first answer would risk a wrong order.

A relayed RARP still replaced the outstanding probe, although it entitles no number. With slow siblings relaying to each other, no answer arrived in time. Ignoring one that predates the
number took three such scenarios from 20 to 3 failures in 120 seeds. RARPs that a flapping link repeats faster than its round trip still starve learning.
