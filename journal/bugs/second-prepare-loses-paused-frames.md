# After a change of destination, a paused VM loses the frames of the first destination's rack

**Promise:** H8.

**Trigger:** `vm prepare --to-rack 2`, then `vm prepare --to-rack 3`, `vm pause`, and `vm activate` in rack 3. The inactive port in rack 2 is still attached. No fault; default settings.

**Expected:** all 100 frames from each of racks 1, 2 and 3 arrive.

**Got:** 100, 0 and 100.

**Runs:** 4 of 4. Control (only the second prepare): 3 of 3 pass.

**Cause:** rack 2 retains the copy, because it has an arrival (internal/rack/migration.go:196), so no switch retains one. `handleNack` (line 203) releases the copy and discards it, uncounted, because the target is rack 3.

**Fix:** send the released copy towards `nack.Target`, or let the ingress switch retain a copy too.

**Same mistake:** an arrival outlives the detach of its inactive port by up to 500 ms (`advanceMigrations`).

## Status

Found by an independent tester (a model). `test/bugs/history/second-prepare-loses-paused-frames.py` shows it. Open.
