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
| only the VMs from before the query | arrivals may never pause |
| the unused relay time of a path request, and no new datagram | a rack process of 0.4 returns zero there, which is the end marker. It would never answer a new kind, and the recovery would wait for the switch's exclusion |
| a switch with a table waits too | its rack may have just regained a link |
| the 375 ms stay, for links to come up | a link that does not work cannot be awaited |

It deletes the count of routes, the length of a location epoch in each route's call, and the 750 ms for probes: the switch now waits for those probes themselves.

## Results

Timing streams with a wrong answer. The others' causes are not a slow rack.

| scenario | before | after |
|---|---|---|
| `join-answer-read-late` | 1 of 300 | 0 of 300 |
| a pause of 1 s in 200 announcements (unit test) | 100 routes precede the answer | 200 |
| `reflector-serves-without-copy-of-restarted-peer`: the rack has no link | 9 of 30 | 10 of 30 |
| `join-precedes-own-deletion`: old disks count as intact, so no marker needs routes | 19 of 30 | 22 of 30 |
