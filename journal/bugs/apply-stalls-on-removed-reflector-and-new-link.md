# `config apply` never completes if one edit removes a reflector and exchanges links

- **Promise:** O20.
- **Trigger:** One edit removes the working rr-2, and exchanges the switches of racks 1 and 2. There is no fault.
- **Expected:** Exit 0.
- **Got:** Each run exits 1 after `--settle-timeout`, because `none of the rack's links in the inventory is up`. The new links stay down.
- **Runs:** 4 of 4. 0e3c786 has it too.
- **Control:** passes 2 of 2, with the two edits applied one after the other.
- **Cause:** A new link is pending until each connected reflector permits it (`AdvanceRacks`, internal/edge/feeds/sync.go). rr-2 is no longer in the inventory, so it never does. A switch drops rr-2 only after `drainLink` (internal/ops/operator/apply.go), which waits for another switch's new link.
- **Same cause:** A reflector that stays in the inventory but loses the switch keeps only its old racks (`Reflector.KeepRemoved`), in 1 run. From the code, no exchange is needed once the waiting switches fill `--parallel`.

## Fix

If a link is removed, every switch first drops its old reflectors, in the new phase `drop_reflectors` of `/v1/config/install`. Cost: one more reload of those switches.
A switch of 0e3c786 lacks the phase and is left out, so there the two edits are still applied one after the other. Test: `TestApplyChangesReflectorsAndLinksTogether`.

Found by an independent tester (a model). `test/bugs/operator/apply_stalls_on_removed_reflector_and_new_link.py` shows it.
