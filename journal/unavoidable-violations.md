# Violations that stay counted

## Problem

Random simulation finds a few wrong answers that are outside the seven excuses, and that no design can always avoid. Each could be
silenced by one more allowance, which is how the checker of 83e89df came to miss real defects. So they stay counted, and this file has the proofs.
Each proof gives two runs in which a node has the same inputs, and in which the promises demand different outputs.

## A brief heal

`dense` seed 21102: one partition ends at 25.626 s, and another of the same nodes starts at 25.636 s. A recovering reflector skips the far side 2.5 s later, and lacks its addresses.

Item 1 needs 3 s without a chain, and the 10 ms interrupt that. If the node sends nothing in them, its inputs equal those of one long partition, in which it may answer.
A probe every 50 ms sees 1 in 5 such heals, and none that is shorter than a round trip. Faster probes only move the limit. A node that never skips a source is never wrong,
but then one dead switch keeps every restarted reflector from serving.

One frequent form was avoidable. A reflector that had been cut off served at its first session, about 1 ms before the others. It now counts the last 250 ms of each silence from that session.

Later campaigns had heals of 2 ms (`dense` 5011429 and 7003091), of 12 ms with a round trip of 20 ms (5100150), and of 44 ms with one of 80 ms (6004543).

## Heavy loss that ends in a partition

`dense` seed 7007558: a path loses half of its packets in each direction, and is then cut. The reflector skips the far side 2.9 s after the cut, because its last probes before it were lost too.

Take run B, in which the cut comes at the first of those lost probes. The inputs are the same, and the node may answer at that instant. In run A that is early. Each added interval
makes the case rarer by the probability that one probe fails, and delays every recovery that skips a source. No finite margin excludes it.

## A new copy behind a lagging stream

`saturation` seed 447: every node restarts with an empty disk, so every copy is lost. Reflector 1 serves, and takes a new route for an address. Reflector 0 serves 170 ms later without it,
because it reads the mesh up to 1 s late, and gets it 7 ms after that. The checker requires each reachable copy that is older than 50 ms, as 83e89df did.

A reflector decides to serve on input that may be arbitrarily old. Take that input, and two runs that differ only in a route which reaches the other reflector after it sent its last message.
The reflector serves in both, and is wrong in one. More markers do not help, because the last one has the same gap.

The proof assumes that the other reflector may take a route meanwhile. A design in which it takes none until every connected reflector serves avoids the case, but then one slow reflector stops all moves,
which is the defect that markers were introduced to remove.

## An old disk that has been served

The product now takes the last row of the table below, and waits for the rack: see [K9](bugs/k09-old-disks-discard-live-address.md).

`dense` seeds 1001907 and 3000135: a reflector serves an old disk, because every node that knows of a collection is out of reach. Such a node returns and states the floor.
The reflector discards its old records, recovers, and serves without an address whose rack is still cut off. Item 7 calls the disk a lost copy, but 83e89df counted every removal from a served table.

Take one old record. The node with the floor does not import its tenant segment, and a restarted switch joins that tenant segment. In run A the VM lives in its cut-off rack. In run B it was deleted,
the switch's former process saw that, and the tombstone was collected. All reachable nodes have the same inputs in both.

| the reflector | run A | run B |
|---|---|---|
| removes the record (chosen) | `lost_addresses` | right |
| answers the join with it | right | a deleted address returns although a reachable node knows of the collection |
| keeps it, and answers without it | the switch lacks a record of which a reachable node has a copy | right |
| does not answer until the rack returns | `late_moves` without end, for every tenant segment with such a record | the same |

So no design keeps every promise in both. The removal ends soonest: the rack advertises the VM as soon as it is reachable.

The proof needs a rack that is cut off or has no working link. If it is reachable, its switches advertise before they answer the marker, also after their restart (`lost-history.md`).

The same proof covers a switch that is behind the floor and has the only copy: `dense` seeds 6011381 and 7002386, and `extreme` seed 7005927. Item 7 calls that copy lost, but 83e89df counted one that points to the switch's own rack.
In run A the VM is alive, behind a dead link or in another rack whose switches are down. In run B it was deleted, and the tombstone was collected. The switch gets no answer to a probe in either, and a reachable node knows the floor.

The discard also takes a managed VM that has been advertised again under a number older than the retention, and acknowledged by reflectors with old disks. Each exempts that route from the floor, but not after its restart, and not if it
came by the mesh. A new number for each such route would avoid that. But a reflector cannot tell the loss of every disk from a fabric's first start, so it would replace numbers that an orchestrator has chosen.

## Decided by rank: a cut-off switch with a bad link

`dense` seed 20756: a switch without reflectors has one path to a VM, its own link, which loses 75% of its frames. Seed 20430 has a round trip of about 0.9 s instead. If the switch drops the packet, that is `isolated_drops`.

Take a run in which that link is a blackhole. From 500 ms after the detection, a packet sent into it was `late_withdrawals`. In the first run all replies of that time may be lost or still on their way,
so the inputs are the same, and a drop is the violation.

| option | `isolated_drops` on its own link | `late_withdrawals` |
|---|---|---|
| drop once BFD has been down for 250 ms | 2 of 1,500 `paths` seeds | rare |
| send on any link with carrier | 0 of 600 `paths` seeds, 0 of 600 `dense` | 153 of 600 `dense` seeds |
| send while the rack has heard the switch in the last 500 ms | 0 of 1,500 `paths` seeds, 2 of 1,500 `dense`, 5 of 60 with a delay of 596 ms | rare |
| send on a link with carrier that has been a next hop since the last exchange with a reflector (chosen) | 0 of 500 `paths` seeds, 0 of those 60 | 7 of 600 `dense` seeds, by the rule below |

Promise 5 outranks promise 2, and no chain of reflectors joins a cut-off switch to anything. So the send is right, and counting it was an error of the checker, which 83e89df had too.
The checker still counts it if the link has no carrier, if the packet has another path, or if the switch has had a reflector since the deadline, however slow or lossy. The link must stop being a next hop in any case.

## Not in this list

Two other cases looked unavoidable, and 83e89df counted each of them.

| case | a design that avoids it |
|---|---|
| a switch leaves a tenant segment, every other copy is lost, and its next join steps back | it keeps the tables that it has left. A bound on them makes the case rare, not impossible |
| a reflector discards records behind the collection floor that running switches hold | their racks' switches advertise them again before they answer its marker |
