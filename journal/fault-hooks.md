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
switch's session. That choice has two failure modes:

- A paused reflector would read its BFD packets, hold them for 10 ms, and declare every remote switch
  dead meanwhile. So their delay counts from the reflector's previous `Advance`.
- A reflector does not know who dialed until it has read the OPEN, and an undelayed first exchange
  would be the best sample of a minimum-RTT clock filter while being asymmetric. So the dialer delays
  its own bytes until it has received some.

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
