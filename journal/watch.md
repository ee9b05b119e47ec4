# Watching the address table

A controller could only poll. It needs every change, through the loss of any reflector, with no location going back, and must not slow a reflector down.

## The source of changes

The replication log is not enough: it omits bursts of new addresses, and the expiry of a rack is a view with no record. So the reflector calls an observer for each merge, removal and expiry, which appends to a ring of its own.
The ring exists from the first watch. Each stream reads it off the event loop, so a blocked client only loses its position.

Collected tombstones are not in the ring. One collection can exceed its capacity, and would make every client list again. Clients collect by the watermark instead.
An expiry is one entry, and each stream then scans for that rack in steps. Listing the rack at once would scan its tenant segments on the loop, for each rack of a failed site.

## Failover

| option | result |
|---|---|
| A cursor in fabric time, valid on every reflector | wrong after a partition: the next reflector may have applied a change long before the cursor that the first never had |
| Exchange digests | least traffic, but the table's hash and digests would become public API |
| List again, and merge by version in the client (chosen) | costs a copy of the table in the client, and one listing per failover |

The listing is part of the stream, in steps between which the changes are sent. A separate list call would race with the stream: an expiry changes the effect of a record but not its version, so the client could not order the two.

Absence from a listing is no withdrawal, because the reflector may lag. The client keeps such a record until the reflector's watermark has passed it, with a complete mesh [or a verified table](bugs/watch-keeps-deleted-address.md).
The same rule lets a collected address return with a lower sequence number.

A reflector that is cut off from the others still answers, so a watcher on it would silently miss changes. Its progress events say that the mesh is incomplete, and the watcher then compares the numbers of reachable switches.

## Measured

A lab of 4 reflectors, 8 switches and 100,000 VMs on 4 cores made 3,000 moves, 1,000 creations and 1,000 deletions a second for 30 s. Both reflectors of one site were killed, then those of the other with their disks,
then two were paused for 4 s, and last all four were killed. `evpn watch --list --json` changed its reflector four times and printed 244,988 lines. None had an earlier version than the one before, and the 100,000 live addresses
equaled a reflector's table. The lab kept every promise. Four further runs of `scripts/measure-orchestration`, with random seeds and fault times, gave the same result against each reflector.
