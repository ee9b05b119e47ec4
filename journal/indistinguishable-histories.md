# Cases that were given up

Each entry has two histories in which every reachable node has the same inputs, and the promises demand different outputs, or else the attempt that failed.
They stay expected failures, and the checker counts them. [unavoidable-violations.md](unavoidable-violations.md) has the earlier ones.

## Old disks serve a deleted address

`recovery/old_disks_serve_deleted_address.py`. Every reflector restarts from a disk that precedes a deletion. The rack's switch, and each switch that saw the deletion, is cut off.

In history A those disks are current: the reflectors stopped when they were written, the VM lives, and the same switches are cut off. In history B the fabric ran on, deleted the VM, and the disks were rolled back.
The disks, the clocks and every packet are equal. Promise 4 requires the address in A, and promise 3 forbids it in B. A node that waits for the rack is wrong in neither, but then one dead switch stops
a tenant segment for good after any power loss. The stale answer costs frames to a rack that drops them, until any informed node connects.

## A deleted address whose rack has no witness

An old disk, or a switch that was away, has a record from within a gap of every table. The rack has no link, and each of its switches has restarted or is out of reach.
In history A the VM lives, and that was the only copy. In history B it was deleted, and the tombstone is collected. Neither leaves anything in a reachable table, so the inputs are equal.
An old record without evidence must be kept, so it returns in B until the rack does. [One running switch of the rack](collection-evidence.md#the-switches-remember-their-racks-answers) tells them apart.

## A rack denies a VM that has moved

`denial-precedes-route-of-moved-address.yaml`, 16 of 30 timing streams. An unmanaged VM has moved from rack 1 to rack 5. Every reflector has an old disk, and rack 5's switches have restarted, so only the record of rack 1 is left.
Rack 1 denies it. The reflector serves at 23.7615 s, and rack 5's first link comes up at 23.7633 s.

In history B the VM was deleted in rack 5 and collected before the same losses, and rack 5's links stay down. Rack 1 knows the same in both, and so does every other node until 23.7633 s.
Promise 3 forbids the record of rack 1 in B, because the reachable nodes know of the collection. Promise 4 forbids its removal in A. A wait for rack 5 never ends in B, and would stop every join.
A wait for the racks that have a link changes nothing here, since rack 5 has none at the decision.

That scenario passes 60 streams at 760e2b08, probably by a shift of timing. [Other seeds](asked-racks-and-dropped-copies.md#seeds-of-kinds-that-have-a-proof) still show the case.

## A join ends before a new route arrives

`join-precedes-own-deletion.yaml`, 16 of 30 timing streams, and `dense` seed 110005236. Every disk is old, and a switch joins while the racks announce their VMs again.
The answer leaves a reflector with 88 ms of delay just before the new routes are accepted, and they reach the switch 1 ms after it.

Take history B, in which no rack has anything newer. The switch's inputs are equal until the answer, and it must complete its join there. Another exchange only moves the gap behind that exchange.

The scenario's name suggests a partial fix: wait for the switch's own routes. It was not built, because 3 of the 5 wrong answers of stream 1 are routes of other switches.

**That proof holds only if the racks restart too.** Their inputs differ in the two histories, and [they could tell the reflectors](old-disk-detection.md).

## A slow link against a one-way failure

`one-way-link-behind-long-outbound-delay.yaml`, 9 of 30 streams. A cut-off switch's datagrams take 547 ms to its rack, which reports for over 1 s that it hears nothing. The switch then drops a frame that the link would deliver.

In history B the link is a blackhole in that direction, and the switch has a slow path to a reflector whose first reply is still on its way. The inputs are equal. Promise 5 forbids the drop in A,
and promise 2 the send in B. A higher count of reports only needs a longer delay.

| attempt | this scenario, wrong | `dial-behind-ended-delay`, late |
|---|---|---|
| none | 9 of 30 | 0 |
| always send on a link with carrier | 0 | 23 of 30 |
| do so only with a frame that was redirected already | 0 | 23 of 30 |

Neither was kept, since each fails a saved scenario. The delay here is beyond the longest supported round trip, 450 ms, and that of the other scenario is at it.

## Every node has lost fabric time

If the rack processes restart too, every wall clock is an hour behind, and the disks in reach are old, then the nodes are in a state that was right an hour ago. They must number new claims in it.
An absent reflector's records from the last hour then outrank those. Racks that kept running [now supply the time](bugs/k03-fabric-time-jumps-back.md), however long they had no link.

## The start lag accumulates

`recovery/start-lag-accumulates-and-delays-moves.py`: a move takes 1.01 s after two restarts of a reflector at 280 ms of round trip, while the other one is absent.

The attempt left the switches' earlier lag out of a starting reflector's bound, and the script passed. But each start takes a lower bound of fabric time, so the sum is a real error.
With four restarts behind 120 ms of one-way delay, in a partition with racing moves between the sites, 60 of 60 seeds then had `stale_overrides`, against none.

That scenario also showed a wrong answer of 0.3's rule: after eight restarts the sum exceeds the limit of the lag, 450 ms, and 12 of 12 streams misordered moves. A switch now keeps its own lower bound
through such restarts, so the real loss no longer adds up, and none of 12 does (`TestRepeatedRestartsOfAReflectorMisorderNoMove`). The upper bound still grows, so the script's move is as late as before.

## Not resolved: a late join in `deletion-with-revision-1.yaml`

The wrong answer that named the scenario is fixed. In 2 of 100 streams, and none of the first 30, a restarted switch's join takes over 1 s. In stream 44 two reflectors restart from old disks during it,
while a switch has been cut off for 3 s, and they recover 0.5 s after the deadline. It probably [waits for their decisions](asked-racks-and-dropped-copies.md#not-fixed-a-join-waits-for-a-denial), and no fix was tried.
