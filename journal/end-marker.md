# A rack marks the end of its announcements

## Problem

Reflectors without a table ask the switches for their racks' VMs. A switch answered after 375 ms, and every 32 routes extended that. So a rack that paused, or a switch that waited for a core,
[ended the wait early](bugs/k15-switch-serves-partial-rack.md), and the fabric served a part of the rack.

## Design

The answer to such a marker follows an *end marker* of each rack with a working link. The switch polls for it with its path requests, once per BFD interval.
The rack sends it once every VM from before the query has had an answer. A receipt counts, because an ack needs the recovery that is waiting.

| choice | reason |
|---|---|
| the rack counts answers, not its own datagrams | a lost announcement would otherwise be a missing address |
| a VM is awaited for 4 announcements, or 2.2 s in bulk | a stopped guest, or a VM whose only frames go to a switch without a reflector, never gets an answer |
| only the VMs from before the first query of a session | arrivals may never pause |
| a starting switch awaits a rack without any link for 1 s | its process may be starting too. This narrows [the case that no design can close](indistinguishable-histories.md#a-rack-denies-a-vm-that-has-moved) |
| the unused relay time of a path request, and no new datagram | a rack process of 0.4 returns zero there, which is the end marker. It would never answer a new kind, and the recovery would wait for the switch's exclusion |
| a switch with a table waits too | its rack may have just regained a link |
| the 375 ms stay, for links to come up | a rack that has a link to a sibling may announce to neither before that |

It deletes the count of routes, the length of a location epoch in each route's call, and the 750 ms for probes: the switch now waits for those probes themselves.

## What failed

The first version passed its unit tests, and failed five saved scenarios.

| first version | effect | now |
|---|---|---|
| each marker waited anew, and for deletions too | a starting switch answers a deletion only with its table, and a recovery with old records repeats its markers. Under churn it never ended: 30 of 30 streams of `deleted-address-returns-at-restarted-switch` | one query per link and session, and no deletions |
| a receipt only for a returned route | a reflector returns no route that it has already, so each wait took the whole 2.2 s | during the wait, a sent route gets a receipt. It precedes the MarkerAck in the stream |
| no wait for a rack without a link | answers came 0.5 s earlier, and `denial-precedes-route-of-moved-address` went from 0 to 14 of 30: it had passed by timing | 1 s. That scenario passes by timing again |
| `recovery_timeout` for such a rack, as for a silent node | it repaired no further seed of that kind, whose racks stay away for longer. It added to the other waits: 13 more late runs and 4 fewer in 2,070 dense seeds, while switches with a table waited too | 1 s |

## Results

Timing streams with a wrong answer. The others' causes are not a slow rack.

| scenario | before | after |
|---|---|---|
| `join-answer-read-late` | 1 of 300 | 0 of 300 |
| a pause of 1 s in 200 announcements (unit test) | 100 routes precede the answer | 200 |
| `reflector-serves-without-copy-of-restarted-peer`: the rack has no link for longer | 9 of 30 | 9 of 30 |
| `join-precedes-own-deletion`: old disks count as intact, so no marker needs routes | 19 of 30 | 22 of 30 |
