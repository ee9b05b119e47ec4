# A migration as the VM sees it

## Problem

The figure for moves was the time to the last switch. A VM waits for something else: until its packets reach it. Two things made it wait or lose packets.

1. The old rack's switches redirect as soon as they know the move, but they learned it with everyone else, after a feed's pause of up to 42 ms.
2. `vm prepare` attached an inactive port, but each frame that reached the source after the guest's stop was lost. So was each frame of a sender in either rack.

## Frames in flight at the stop

A frame that is on the link when the port stops has already been given to the source rack. Promise 1 forbids a second visit to a switch, a second copy into a rack, and a delivery into the sender's rack.

| option | why not |
|---|---|
| Send every frame to both racks, as OVN does, and let the inactive port drop it | The destination cannot know which frames the source has delivered, so a queue there duplicates, and no queue loses the downtime |
| The source rack returns the frame | It visits the egress twice, or needs a sibling, which a single-homed rack lacks. It is also a second redirection |
| Rack processes tunnel to each other | Racks reach each other only through switches. It needs new trust, and no fault of the lab would apply to it |
| The switches hold frames after a handshake, before the port stops | It fails when the port stops first, as after a detach. A sender in the destination rack still loses |
| Cumulative acknowledgement on the link, as in an LTE handover | One datagram instead of one per frame, but a frame that is overtaken on the link is lost |
| **Chosen: a retained copy and a negative acknowledgement per frame** | |

The first node on the path that knows of the migration keeps the copy. The egress alone is not enough: it may not send to the ingress, which can be the destination's only
switch, and no switch may deliver into the sender's rack. So the destination's switches, and the destination rack itself, retain copies too. No switch needs to know when the port stops.

The queue is at the destination, not at the old switches, so it empties at the activation without any signal crossing the fabric.

A released copy names the rack that has had the frame. Otherwise a switch that is cut off, or has a newer record, sends it there again. The mutant `released-copy-returns-to-the-old-rack` shows that the checker counts that.

| | packets lost |
|---|---|
| simulator, 400 random fabrics of 4 to 8 switches without faults, in the seeds without datagram loss: 11,621 prepared moves | 0 of 797,677 |
| simulator, the seeds that lose 1 datagram in 1,000 | 0.25%, the network's own rate over three hops |
| QEMU guest, ping every 5 ms, with `vm pause`: 10 migrations | 0 |
| the same without a pause: 10 migrations | 1 to 15 each |

## What failed

- **Forcing a released copy into the target rack,** by a flag that forbade any other. A switch that was cut off held such a copy for 500 ms and dropped it, although the VM had
  moved on to a rack that it knew: 3 `isolated_drops` in 1,500 dense seeds (`released-copy-follows-later-move.yaml`). Excluding one rack is all that promise 1 needs.
- **The checker counted the drop of a copy as an `isolated_drops`,** in 7 of 1,000 dense seeds and none of 2,000 default ones. In each, the last known rack had received the packet already. The rule now leaves out such a packet, which could not exist before.
- **Seeing QEMU's stop without a pause.** A stopped QEMU reads one more frame from its TAP device and keeps it. The device's counters would tell roughly how many remain, but a miscount
  duplicates, and the frames would arrive after newer ones. Not built, so the orchestrator has to pause.
- The first QEMU test ended its window at the last reply seen, before the queue had drained, and so checked 54 of about 150 requests. It now counts by elapsed time.

## The old rack first

| option | |
|---|---|
| The new rack's switch tells the old rack's switches directly | One hop, but it is forwarding state that no reflector has accepted, and after a join the switch must first learn the old rack. Not built |
| **Chosen: reflectors flush the old rack's active feeds, and the mesh towards them, at once** | It changes only when records are sent. It is bounded at 200 moves/s per reflector |

In the simulator, with 200 switches, 100 moves/s and 20 ms between sites, this change alone gave:

| ms | before | after |
|---|---|---|
| `move_blackout_ms`, p50 | 24.7 | 9.6 |
| `move_blackout_ms`, worst of 60 | 53.1 | 32.1 |
| `move_ms`, p99 | 58.2 | 58.4 |

What remains for an unmanaged VM is its clock wait, about half the round trip between sites, and for a move between sites the round trip itself.

At full size, one run each with the same seed: blackout p50 from 28 to 9 ms, p99 from 64 to 50 ms, and 16.7 against 16.9 cores. The move's p99 stayed at 81 ms. With another seed and
every eligible managed move prepared, the p99 was 38 ms, and 11,291 prepared moves lost 0 of 44,910 packets.

## The missed target

The target for the p99 is 35 ms. The ten longest blackouts of those two runs were all of unmanaged VMs, seven of them with a join. The two worst, 66 and 56 ms, came 0.14 s after the
kill of a reflector. Between sites, the clock wait and the round trip alone take 30 ms, which leaves 5 ms for about six process wake-ups and any join.

The next step would be the direct notice above, sent at the first RARP. It would skip the clock wait, because it needs no number. But a delayed RARP would then misdirect packets until the notice expires.
