# Making a reconnection cost what was missed

Every figure is from one run on 12 VMs of 8 cores with 1,500 switches at the reference rates, read on one host. The scenario partitions a site for 6 to 8 s, and later kills all 24 reflectors for 3 s.

## Problem

After `session-suspension.md` the fabric started and passed the reference scenario, but neither fault ended. The healed site received 850 to 990 Mbit/s for 10 s, and no reflector served again.

## What was tried, in order

| change | result |
|---|---|
| Attachments compared in 1,024 groups instead of all or nothing; a digest difference explained by recent changes sends only those; the loss of all reflectors no longer changes attachment records | 870 to 940 Mbit/s: **no visible gain.** All three were reasoned from the code, without a measurement |
| Counting the bytes that each function sends, per second (450,000 VMs from here on) | 200 to 270 MB/s per host were ordinary changes: about 10,000 a second, at a load of 450 |
| A rack whose best link improves repeats only recent arrivals and what it announced meanwhile | The partition healed with no second's move p99 above 254 ms on the two hosts checked. The restart still ended at 270 MB/s |
| A link that was down for under 1 s does not count as new; switches share a fabric-wide budget of unrequested copies | Uploads fell from 330 to 41 MB per host. No link failed falsely, and the reflectors served after 9 s |

**The load was our own racks'.** A rack announced all of its VMs whenever its switches regained a reflector. While the mesh is incomplete a switch renumbers an unmanaged VM at each announcement,
because it may have been beyond the partition. Each rule was added for a simulator failure on 8 switches, where it costs nothing. Together they turned one restart into 900,000 moves.
The same held for the 16,384 copies that each switch offers a restarted reflector: 4,500 sessions made that 74 million records, whose load failed rack links, which announced everything again.

The lesson: the simulator cannot see cost. A reaction to a fault that every switch or rack shares needs its fabric-wide sum worked out.

The first three changes stay. With them the attachments of a heal are 13 MB per host, and digest differences 10 MB; neither was measured without them.

## Explaining a digest difference

A bucket's digest is a sum, so a change adds a known amount to it. The change log keeps that amount, linked per tenant segment. For a bucket that differs, the reflector subtracts its changes, newest first,
until it reaches the peer's digest, and then sends only those keys. Otherwise each change in flight costs a bucket of 70 records, and the longer a peer waits for its turn, the more differ.
A peer that is ahead, or that has applied the changes in another order, gets the whole bucket as before.

## Announcing without feedback

On 96 machines, with each site's racks on 2 cores, the start collapsed in another way. A rack process sent 110,000 datagrams a second, its pacing being only the local run queue and the verdicts of managed VMs.
Its host dropped 27,000 to 55,000 a second, BFD among them. Links stayed down for over a second, so the racks announced everything again: 32,477 link failures on one host in 345 s, and no end.

A rack process hears about 360 links every 50 ms, which makes it a good sensor of its own path. It now halves its rate while more than one link in 64 is overdue, and otherwise raises it slowly.
The same host then dropped nothing, had 404 link failures, and had announced every VM within 20 s.
