# A wide tenant segment loses every broadcast of a burst beyond the 256th

**Promises:** H18, S14 ("refuses only the excess"). docs/security.md gives a burst of 2,000, and lists no such fixed limit.

**Trigger:** no fault. A tenant segment needs more than 64 tunnel copies: 540 racks here, and by the code also any 65 forwarders. A VM sends 400 broadcasts back to back.

**Expected:** each rack gets 400.

**Got:** each of three observed racks gets exactly 256. The rest count as `drops.rate_limit`. No socket overflows.

**Runs:** 4 of 4, with three bursts each. **Control** (480 racks): passes 3 of 3.

**Cause:** internal/edge/forwarding/broadcast.go:140. A broadcast above `copyBudget` waits for `Advance` in a queue of 256. The driver reads the whole burst before that, because `UDP_GRO` multiplies its bound of 256 datagrams (internal/sys/driver/loop.go:20). `ContinueFloods` then sends only 64 copies of one broadcast per `Advance`.

**Fix:** size the queue for the permitted burst, or stop reading input while it is full. Give this drop its own counter.

**Same place, not run:** all tenant segments share the queue, so one's burst can drop the broadcasts of another.

## Fix

Found by an independent tester (a model). `test/bugs/forwarding/wide-segment-drops-broadcast-burst.py` shows it.

The queue now holds broadcasts before their routing, so an entry is only a frame. It has 16,384 slots, of which one tenant segment gets at most half, and the tenant segments take turns
(internal/edge/forwarding/floodqueue.go). Its drops count as `flood_queue`.

**Cost:** up to 16,384 frames of memory during an overload. The script shows the fix.
