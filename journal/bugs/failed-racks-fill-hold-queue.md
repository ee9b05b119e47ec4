# Frames for dead racks fill the hold queue, and frames for cut-off switches are dropped

**Promises:** B5, C27, C9; docs/protocol.md, Path search ("After 500 ms without a path, the rack's frames wait no more").

**Trigger:** both switches of 250 racks are killed, and one VM goes on sending 120 frames per second to each rack. The switches of another rack lose the reflector, but no tunnel or link. Another tenant sends one frame per second to that rack.

**Expected:** 20 of 20 frames arrive.

**Got:** 4 to 9 of 20. `held_packets` is still 931 to 1,024 after 22 s. A flow to a connected rack loses nothing.

**Runs:** 4 of 4. **Control** (no traffic to the dead racks): passes 3 of 3.

**Cause:** `holdPacket` refuses only a rack whose search has failed (internal/edge/forwarding/hold.go:35). With the budget spent, a dead rack has no search (internal/edge/paths/search.go:60), or its rounds are over `2*spacing` apart, which resets `pathlessSince` (line 65). Its frames are therefore always held. A sparse frame for a cut-off switch must wait for an echo, finds the queue full, and is dropped.

**Fix:** reset `pathlessSince` after a pause of the traffic, not of the requests. Bound the queue per rack. Send a frame that cannot be held to any attachment whose tunnel has not failed.

**Same queue, not run:** `holdForJoin` refuses from 512 frames.

## Fix

Found by an independent tester (a model). `test/bugs/forwarding/failed-racks-fill-hold-queue.py` shows it.

The time without a path now follows the frames, not the requests, so a dead rack's frames stop waiting after 500 ms whatever the budget. And the queue has shares: a frame is held while 3,072 exceeds the sum of all held frames,
those of its tenant segment, and those of that for its rack. One flow still gets 1,024. The frames that wait for a join have the same shares.

**Cost:** up to 3,072 held frames instead of 1,024. The script and `TestHoldQueueKeepsRoomForOtherRacks` show the fix.
