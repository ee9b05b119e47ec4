# A cut-off switch tunnels a paused VM's frames twice to one switch

Found by an independent tester (a model).

**Promise:** C1: a packet never visits a switch twice. `test/blackbox` counted 4 `loops` with seed 910219.

**Trigger:** switch 1 has no reflector, and misses a VM's move from rack 2 into its own rack 1. The other switch of rack 1 fails.
The VM is prepared and paused for a migration to rack 3, which also has switch 1. A guest in rack 1 sends to it.

**Expected:** each frame reaches a switch at most once. **Got:** 40 of 40 go from switch 1 to switch 2 twice, and then into rack 2, which the VM has left.
None reaches rack 3. There is no third visit, and no rack gets two copies.

**Runs:** `test/bugs/forwarding/cut_off_switch_tunnels_frame_twice.py` fails 3 of 3. `--control` passes.

**Cause, from the code:** switch 1 retains a copy and tunnels the frame for rack 2. Switch 2 has the VM in the frame's source rack, so
`interceptMigratingFrame` sends a NACK with that rack as both target and excluded rack. `forwardToTarget` then tunnels the copy for the stale rack 2 again, which is not excluded.

**0e3c786:** has it (1 run).

**Fix:** the released copy excludes the rack of its first attempt. A check after `updateDestination` did not help: it is `revertDestination` that takes the last known path.
