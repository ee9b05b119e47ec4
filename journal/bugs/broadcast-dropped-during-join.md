# A VM's first broadcast is lost while its switch joins the tenant segment

**Promise:** H18.

**Trigger:** no fault. An unmanaged guest without `--ip` is the only one of its tenant segment on its switches. It is silent for longer than `segment_hold_down` after the attach, as in a slow boot. It then sends one broadcast, as a DHCP client does. The script sets the hold-down to 3 s instead of 30 s.

**Expected:** the other rack gets it.

**Got:** it is lost in 5 of 5 tenant segments.

**Runs:** 4 of 4. **Control** (the guest sends within the hold-down): passes 3 of 3.

**Cause:** the switch has left the tenant segment, and the frame starts a new join. `FloodFrame` (internal/edge/forwarding/broadcast.go:43) iterates over the empty table's racks, and counts no drop. Only `RouteUnicast` calls `holdForJoin`.

**Fix:** hold a broadcast for the join too.

**Same mistake, not run:** `forwardWithoutLearning` (internal/edge/ingress.go:65), and the first broadcasts after an unprepared migration.

## Fix

Found by an independent tester (a model). `test/bugs/forwarding/broadcast-dropped-during-join.py` shows it.

A broadcast waits for the join as a unicast does, for up to 500 ms. After that, or if it cannot be held, it goes to the racks that are known. It is routed once, so no rack gets two copies.

**Cost:** broadcasts are up to 500 ms late while a join lasts. The script shows the fix.
