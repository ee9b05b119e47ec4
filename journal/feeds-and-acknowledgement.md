# Feeds, liveness and acknowledgement

These were decided by reasoning before any measurement, except where numbers are given.

## One active feed or two

Wake-ups are the cost, and the floor program pays for two feeds. One feed alone needs a digest exchange with 62
switches at the moment a reflector dies, and needs the switch to notice that its reflector has lost the mesh.

Chosen: every session carries every change, one at once and the others every 200 ms. A standby feed costs 5 wake-ups a
second and a second lookup per record. Correctness does not depend on which feed is active.
Later the standby interval for moves went to 500 ms, and a filter of recently applied records replaced the second lookup. Together with core binding
they took the switches from about 13 to 11 cores in the reference run; they were not measured apart.

Both designs were built later, and ran alternately on an otherwise idle 32-core guest: the reference fabric for 17 s, with its two link faults.
Commit c1cc21d feeds each switch at once from both reflectors of its site, and the next commit removes that.

| active feeds | move p50, ms | p99, ms | cores |
|---|---|---|---|
| one (three runs) | 54 to 55 | 70 to 78 | 13.8 to 15.3 |
| two (two runs) | 52 | 74 to 75 | 15.8 to 17.3 |

The second feed gains 2 to 3 ms of the median and nothing of the tail, for 2.0 cores in both adjacent pairs. One feed stays.

A switch keeps one feed active per component of the mesh. **The first version named a component by its lowest router ID.**
Killing reflector 0 changed that name at different moments on different reflectors, so all 1,500 switches saw a partition,
activated every feed and uploaded their addresses. Flows stopped for up to 3 s and false detections reached 10,094.
Two reflectors now share a component if each lists the other.

## Link state instead of timed soft state

The design floods each reflector's set of heard switches periodically and expires it. A lifetime under the 500 ms
deadline needs about 10 floods a second from 24 reflectors to 23 peers each, relayed. Link-state records need none: a record counts while
its reflector is connected through adjacencies that both ends report.

## Barriers

One message pair serves both hops of an acknowledgement: switch to reflector, and reflector to its replica.

**First version:** one replica request per switch barrier, retried each second on another reflector. At a cold start 6,562
were pending on one reflector, the retries took 4.8 of the reflectors' 11.8 cores, and the start never finished. Barriers now share
one request per 20 ms, which is repeated only if the replica has stopped answering altogether.

## Replay before digests

After 60 s of partition at 400 moves/s nearly every bucket differs, so digests alone would send the whole table to each of 22
reflectors within the 1 s deadline. A log of recent changes sends 24,000 records instead.

## Digests include tombstones

The design covers live records only. Then a switch that never held an address does not get its tombstone, and a lagging feed can
install the deleted address. Including tombstones needs every node to collect at the same horizon, so the horizon advances in
steps of a quarter of the retention.
