# `evpn trace` injects a real broadcast into a wide tenant segment, and reports no rack

**Promise:** O27 ("sends no frame, changes no counter").

**Trigger:** no fault. `evpn trace SOURCE` in a tenant segment that needs more than 64 tunnel copies: 540 racks here.

**Expected:** the trace lists 540 racks, and no guest gets a frame.

**Got:** it prints `racks reached: 0` and exits 0. The switches deliver the trace's UDP frame, with the VM's source MAC and IP, into all 540 racks. A TAP guest receives it, and `delivered` rises by 540.

**Runs:** 4 of 4. **Control** (480 racks): passes 3 of 3.

**Cause:** `sendCopies` queues a broadcast above `copyBudget` (internal/edge/forwarding/broadcast.go:144). `Trace` restores the real network and truncates only the hold queue (internal/edge/trace.go:71). The next `Advance` sends the queued copies.

**Fix:** while `IsTracing`, tunnel all copies at once.

**Same mistake, not run:** a traced unicast to a VM with a prepared migration leaves a retained copy (`interceptMigratingFrame`).

## Fix

Found by an independent tester (a model). `test/bugs/forwarding/trace-sends-real-broadcast.py` shows it.

A traced broadcast bypasses the flood queue and its budgets, so all of its copies are recorded during the trace (`floodAfterJoin`).
A traced unicast to a migrating VM retains no copy. It costs nothing. The script shows the fix.
