# After a restart of the source's rack process, a migrating VM gets unicast frames twice

**Promise:** H7 ("traffic stays at the source"), H8 ("gets none twice"). H8 holds only without faults, and H7's limit says only that the restart forgets the destination.

**Trigger:** a migration is prepared, and the source's rack process restarts. Before the guest sends its next frame, another guest of that rack sends it frames. The migration is prepared again and completed.

**Expected:** the VM gets each frame once.

**Got:** it gets all 10 in the source rack, and all 10 again at its activation in the destination. The black-box check saw a duplicate of this kind in 3 runs.

**Runs:** 3 of 3. Control (no restart): 0 of 2.

**Cause:** a restored port has `seenAt == 0` and no departure, so `HandlePortFrame` (internal/rack/ports.go) both delivers the frame and sends it to a switch. That switch keeps the migration for 6 s. It assumes that "a rack sends a frame for its own VM only after the port has stopped", and forwards it to the destination's queue (`interceptMigratingFrame`, internal/edge/forwarding/migration.go).

**Fix:** save the departure with the VM. Or flag a frame that the rack has delivered itself, and forward no flagged frame to a migration's target.

**Same mistake:** a guest that has sent no frame yet, within 6 s of a canceled migration; not run.

## Fix

Found by an independent tester (a model). The source saves the departure with the VM, and restores it. After a cancellation, the rack also sends the switches no frame that it has delivered itself,
until they have forgotten the migration. A restart within those 6.5 s forgets the cancellation.

Tests: `test/bugs/lifecycle/source-restart-duplicates-unicast.py`, `TestDeliveredFrameIsNotSentToTargetOfCanceledMigration`.
