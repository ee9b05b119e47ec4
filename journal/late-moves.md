# Late moves

## Problem

At cbcc8d3, 6 of 100,000 default seeds had `late_moves`. Four learned an unmanaged VM over a slow path, and two followed a heavy impairment of reflectors. Three of the six passed
at 90d6f8c, after other changes had shifted the timing. So each cause became a generator that hits it often (`internal/lab/sim/late_moves_test.go`).

## Learning

The logs of the probes showed answers arriving in time and being discarded.

| discarded because | rule now |
|---|---|
| a RARP had followed the probe, and the mesh was incomplete | it counts as it does with a complete mesh |
| a gratuitous ARP, or an answer that confirmed nothing, had restarted the task | a task keeps its last 16 rounds |
| the link's BFD had failed, which a rise of the delay causes | the rounds stay, and a link that has just carried a frame is probed |
| a sibling relayed the answer to a round that was no longer the latest, as it always is on a slow link | each round has its own send time, which bounds the answer's age |

These were one rewrite (3353e4d), and were not measured separately. Seeds with late moves, from 12,000,001:

| generator, 60 to 125 ms of delay and up to 5% loss | 90d6f8c | after | 500 other seeds, at 623f2f6 |
|---|---|---|---|
| slow links | 7 of 200 | 0 | 1 |
| during a partition of a site | 53 of 200 | 0 | 2 |
| after a link failure | 10 of 200 | 0 | 2 |

In the four of those last five whose timelines were read, the VM moved at least six times in about a second, so hardly any stay outlasted the link's round trip.

**Order.** A number is wrong only if it dates from the VM's absence, and a switch sees the claims of two other racks on either side of it. The first of those claims makes the
switch refuse the answer, in a partition too, unless it is hidden from this switch and visible to the other. That check applied only from 80 ms, and one seed at 90d6f8c had a stale
override at 77 ms. It now applies at any age. After the change, 600 seeds with 60% racing moves, slow links and a healing partition had no stale override.
The move p99 of 48 switches at `site_rtt: 80ms`, all unmanaged, was 62.1 to 62.5 ms before and 61.6 to 63.3 ms after (3 seeds).

## Sessions

| change | scenario | before | after |
|---|---|---|---|
| The Replay goes with the Hello, on the first session only | a site has 60 to 125 ms of delay, and all reflectors are cut off for a while; 300 seeds | 496 late moves in 37 seeds | 307 in 39 |
| on every session, because the first may lose its answer | the same | | 279 in 37 |
| A stalled stream waits 650 ms if a BFD Poll takes 150 ms and the loss is light | 40 switches, 3 feeds each, 80 ms + 20 ms of jitter and 5% loss on every node; 60 seeds | 41 seeds | 4 |

Closing a stream after 250 ms costs four round trips, and at 5% loss it happened so often that a switch lost all three feeds. I nearly rejected that change: with 4 to 8 switches,
waiting 650 ms always took 10 failing seeds of 600 only to 8, because those fabrics had one reflector. Two saved scenarios with loss had 47 and 11 seeds of 500 with
late withdrawals before it, and 32 and 18 after.

The two heavy impairments waited for a delayed OPEN. With the restart of slow handshakes (7685156) and other changes of the same hour, that generator went from 5 of 300 seeds to 0.

| not built | why |
|---|---|
| Send KEEPALIVE and Hello with the OPEN | It saves one more round trip. But a resumed reflector would establish every abandoned connection in its queue, and each would replace the live one |
| Echo the datagram number in the BFD trailer, for the round trip | It changes the wire format. A Poll does not |
| Time a staged join from the join, not from the staging | A join that began while the switch was cut off would not wait for a lagging side at all |

## Single seeds of `--focus split`

| seed | cause | fix |
|---|---|---|
| 12106392 | A relayed route went only to the sibling's active feed, which was beyond the partition | It goes to every feed |
| 12106195 | A managed VM whose verdict was late reached a new link only at its next retry | It is announced at once |

## Result

The six scenarios, of which the three that still failed were shrunk, under 200 seeds each. The right column includes every other change between the commits.

| scenario | seeds with late moves at 90d6f8c | at fdf802f |
|---|---|---|
| 9022256 | 7 | 0 |
| 9047048 | 0 | 0 |
| 9078135 | 77 | 0 |
| 9089107 | 197 | 0 |
| 9027626 | 196 | 0 |
| 9041695 | 1 | 0 |

No default seed had a late move: 28,000 from 12,600,001 at dd25178, and 33,000 at earlier commits after the rewrite of learning.

## Open

`--focus split` had late moves in 7 of 6,500 seeds before these two fixes and in 6 of 4,000 after, so its rate has not changed. The remaining ones come from a rack that does not send on the
link of the side that must learn the VM. No switch can change that, and the checker was left as it is.

| seeds | situation |
|---|---|
| 12106575, 12110363, 12113295 | The rack stays on the majority's link, whose jitter of 200 ms or more makes the checker require the other |
| 12102203, 12111095 | The other link fails, and the VM leaves before the rack has detected that |
| 12103011, 12106318, 12111129, 12113170 | One answer arrives, which entitles no route or whose route is abandoned. Then the link becomes standby. 12111404 is probably the same |
| 12103451 | A join is timed from a move that is exempt for that switch |

Seed 16121223 of a 25 s scenario restarts every node during a partition of the control plane. Siblings on different sides then never hear of each other, and relay nothing until the heal.
Sending extra probes, so that replies reach the unknown sibling, would miss it for one move in ten with four links.

## Does a move between sites cost a round trip too many?

No. With 48 switches, 400 moves/s and 40 ms between sites, managed moves had a p50 of 44 ms and a p99 of 52 ms, with or without a join. Unmanaged ones had 51 and 62 to 66 ms.
Their median from the first frame to the route is 6.2 ms, of which 5 ms wait out the clock error. A lookup and a join stay within the site. The simulator's 12 switches per site do not reach
the batch interval of 42 ms, which remains the likely difference from real machines.
