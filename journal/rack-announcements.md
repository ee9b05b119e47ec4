# Announcing a rack's VMs

## Problem

A rack announces every VM when it regains a link, and 1.8 million VMs do so at startup. An unmanaged
VM sends five frames, which cannot be batched. Sent at once they would overflow the switches' socket
buffers, and a migration's announcement would wait behind them.

## Design

Each rack has two timer heaps. Arrivals, deletions and rejections use the urgent one, which at first was not
paced (see `dated-frames.md`). The bulk one runs every 5 ms, in rotation over the racks, for about 500 datagrams per process
and 64 per rack. A batched managed announcement counts as an eighth of a datagram on each link.

In simulated time, with 3 links per rack, half the VMs managed and immediate verdicts:

| process | time to the last round | datagrams |
|---|---|---|
| 125 racks of 600 VMs | 2.04 s | 190,125 |
| the same, with 20,000 VMs in one of the racks | 6.16 s | 239,249 |

Restarting the timers of 75,000 VMs takes 1.7 ms (`BenchmarkAnnounceAll`, three runs on a shared
32-core EPYC VM), so it is done in one call.

## Simpler rules that were rejected

Each was found by reasoning. The first three have a test.

- **Bulk in table order.** An unmanaged VM that arrived during an outage has used up its five rounds.
  Behind 20,000 others it could miss the 1 s deadline after the repair. The latest arrivals go first.
- **A deletion carries the VM's sequence number.** A verdict does not say whether it answers a
  deletion, so a late verdict on the live VM would end the retries of a deletion that was lost. A
  deletion carries the number plus one.
- **Every rejection raises the number.** Each link rejects the same announcement, and each rejection
  would restart it. Only a winning number at or above the VM's current one counts.
- **Bulk retries start at 100 ms, like a migration's.** That sends each announcement four more times in
  1.5 s while the verdicts are still queued. Bulk starts at 400 ms.

## Packets of a late process

If a late rack process applied all due moves before it sent its due packets, a packet scheduled just
before a move could be sent by both the old and the new process, or by neither. The workload runs
events and packets in scheduled order, so the rack that hosted the source at that time sends it.
