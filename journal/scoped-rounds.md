# Joins during a recovery, and pacing by the receiver

## Problem

After every reflector has restarted empty, plain moves flow from the first sessions. But about half of the reference load's moves need a join, and a join waited for the whole table of the slowest reflector.
On 36 machines the first run of the new protocol had not recovered after 40 s, although no host was out of CPU time after the eighth second.

All figures are single runs on 24 machines of 4 cores and 12 of 2, with a fresh set of machines each time. Their speed differs by up to a factor of four, and their network is a user-space tunnel that liveness
packets alone load to about 70%. A temporary build logged each reflector's pulls, sessions and bytes by message type twice a second. That log explained more than any profile: the profile was flat.

## What each change gained

The time is from the restart until the last reflector serves.

| change | all empty | with disks | what the log showed next |
|---|---|---|---|
| none | over 40 s; 24.5 s | 10.6 s; 7.4 s | 188 switches answered at once, 27 MB in flight. BFD and handshakes queued behind that, and the mesh needed 6 to 15 s to stay up. Pulled records were also logged, and streamed to every switch: 60 MB/s per reflector |
| a table that is pulled whole is not logged | 21.1 s | 5.8 s | small pulls were still logged, and relayed by 23 peers |
| scoped rounds; a window of 131,072 records, half of it per peer | **27.1 s** | 4.6 s | three connections held all the credit, at 40,000 records a second. One TCP connection on a lossy path is slow |
| 16 peers share the window; no copy is logged and no switch gets offers during a recovery; the mesh first; an offer of a past digest needs no request | 13.5 s | 5.1 s | a typical reflector loaded its table in 1.7 s instead of 5 to 8. The slowest took 9 s, and its scoped rounds waited for the mesh |
| a scoped round ends that wait; completeness is announced to 4 switches per step | 17.9 s | | one machine stalled for up to a second at a time, and took 16 s. Scoped rounds ended only from the tenth second |

Withholding the offers broke `TestMoveDuringSimultaneousRestarts`: a move that a reflector accepts before a switch connects was carried only by an offer. A recovering reflector now sends its whole log first.

In the simulator, with a window of 131 records to make the table slow, 36 switches had every move after 0.27 s and the reflectors their tables after 0.85 s.

## What limits it

A scoped round still needs every reflector to merge its switches' records of the scope, so one slow machine delays all joins. The first round has the backlog of the whole outage.
A reflector could forward its switches' digests instead, which the requester has almost always merged already. That was not built.

Not built either: starting the machine while the store loads, which takes 0.5 to 2 s; keeping sessions through a pause of more than 2 s; and lookups or a checkpoint for a starting switch.

## One empty reflector

Its profile had 29% of the event loop in the index by rack: one sorted insertion per rack and tenant segment, which had been cheap only while tables arrived in ascending order. The index now appends
changes and merges them in batches. For the reference table in random order that takes 0.36 s instead of 0.83 s (three runs each).
