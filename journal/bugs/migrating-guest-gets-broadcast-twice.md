# A migrating guest gets one broadcast twice

- **Promise:** H18. This is K23 of `journal/known-bugs.md`.
- **Trigger:** A guest migrates between two racks that both have its tenant segment. Its downtime is shorter than the difference of the two racks' delays from a sender.
- **Got:** It reads the old rack's copy before it stops, and the new rack's after it has resumed.
- **Cause:** Each rack gets one copy, and the new one cannot know what the old one has delivered.

## Fix

Found by an independent tester (a model). For 200 ms after a migration, the port gets no multicast frame from a link. That exceeds the one-way delay between sites. Frames from its own rack, unicast and probes are not affected.

Cost: the guest misses those frames. It already missed them during its downtime and, in a rack that is new to the tenant segment, until the senders' switches knew the move.
A path that a fault delays by more than 200 ms can still cause a duplicate. An exact fix needs a sending time in each broadcast, so a new datagram format, and was not built.

Test: `TestMigratedGuestGetsNoBroadcastThatItMayHaveRead`.
