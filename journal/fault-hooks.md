# Fault hooks

## Problem

A lab must delay, drop and partition traffic between 1,550 processes without root, the simulator must
use the same rules, and neither may add wake-ups (see `wake-up-cost.md`). The choices below follow
from that cost and from counterexamples. The rejected options were not built or measured.

## Publishing faults

Sending each change to every node costs 1,550 wake-ups at the moment that is being timed, and misses
paused and restarting nodes. Instead the active faults are a file, and a counter in a mapped file
tells that it changed. A node loads the counter for each packet. Only the ends of a link that loses
or regains carrier, and a drained switch, get a wake-up datagram.

## Which side applies the delay between sites

Delaying at the sender would give each switch a second timer for every BFD packet to its remote
reflector: 20 wake-ups a second on top of 45 to 70. So the reflector delays both directions of a
switch's datagrams. A paused reflector would read its BFD packets, hold them for 10 ms, and declare every remote switch
dead meanwhile. So their delay counts from the reflector's previous `Advance`.

Until 0.4 the reflector also delayed the bytes that a switch sent. That was a defect of the lab. The driver calls `Advance` after 3 to 25 ms of input,
but held bytes were delivered inside one `Advance`, all that were due. At a heal, dozens of replays of 3 to 9 ms each became one step, and the stall suspended sessions that a real
network would have kept. Now the sender delays every stream, which costs a switch one timer per write to another site.

| sessions suspended at the heal of one site, measured on 0.4 | the reflector delays | the sender delays |
|---|---|---|
| simulator that charges CPU time, 375 sessions per reflector | 2,259, 1,830, 1,934 | 5, 5 |
| processes, 270 switches | 334, 380 | 1, 2 |

Late moves on processes did not change, so this is no gain of the product. A budget of 8 connections per `Advance` in the receiver failed: the held input looked like a
stalled stream, and 6,082 sessions closed. Every earlier run with emulated delays, those of the target included, had the defect.

A delay starts at the `Advance` after the write, because `Network` methods have no time argument, and
the time of the last input may be 50 ms old. Deadlines are rounded up to 1 ms for datagrams and
0.5 ms for streams.

## Partitions

The sender holds bytes, FINs and dials. That is not enough: the kernel closes a killed process's
sockets without its emulator, so the receiver also holds what arrives, disconnects included. Held
events set no timer. The first `Advance` after the heal releases them, at most one BFD interval later.

## Differences from a real network

- In a one-way partition, TCP data keeps flowing in the open direction although its ACKs would be lost.
- Packets that are being delayed are lost if their sender is killed, and wait while it is paused.
- Up to 1 MB per connection may be in flight before it counts as backlog: 100 MB/s at a 20 ms round trip.
