# After a change of destination, a paused VM loses the frames of the first destination's rack

**Promise:** H8.

**Trigger:** `vm prepare --to-rack 2`, then `vm prepare --to-rack 3`, `vm pause`, and `vm activate` in rack 3. The inactive port in rack 2 is still attached. No fault; default settings.

**Expected:** all 100 frames from each of racks 1, 2 and 3 arrive.

**Got:** 100, 0 and 100.

**Runs:** 4 of 4. Control (only the second prepare): 3 of 3 pass.

**Cause:** rack 2 retains the copy, because it has an arrival (internal/rack/migration.go:196), so no switch retains one. `handleNack` (line 203) releases the copy and discards it, uncounted, because the target is rack 3.

**Fix:** send the released copy towards `nack.Target`, or let the ingress switch retain a copy too.

**Same mistake:** an arrival outlives the detach of its inactive port by up to 500 ms (`advanceMigrations`).

## Fix

Found by an independent tester (a model).

The ingress switch retains a second copy of a frame that its rack has retained. A `Nack` releases the rack's copy if that rack is the target, and otherwise the switch's, so still at most one.
Sending the rack's copy again would have made it visit both switches twice.

Cost: those frames also use the ingress's 4,096 copies. No message has changed.

Tests: `test/bugs/lifecycle/second-prepare-loses-paused-frames.py`.
