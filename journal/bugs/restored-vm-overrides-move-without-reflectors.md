# A restored unmanaged VM overrides a move that had no reflector

Found by an independent tester (a model). `test/bugs/lifecycle/restored_vm_overrides_move_without_reflectors.py` shows it. It affects only unmanaged VMs without a device.

- **Promise:** B3, H12, and docs/hosts.md, Restarts: "One that has moved meanwhile becomes `superseded`".
- **Trigger:** the process of rack 1 is killed, and its VM is attached in rack 2, whose switches have no reflector. The process restarts 2 s later, and the sessions return after another 2 s.
- **Expected:** the address stays in rack 2.
- **Got:** the location alternates for all 15 s observed, and neither VM is superseded.
- **Runs:** 4 of 4. **Control** (the sessions return before the restart): passes. 0e3c786 fails. A rack 2 without links has the same result (1 run).
- **Cause, from the code:** rack 2 claims the address only after the reconnection, so the claim follows the restart although the stay precedes it. `applyNotice` (internal/rack/notices.go) then calls `recordDuplicate`, which clears `isStayRestored`.
  docs/protocol.md states that rule, but docs/hosts.md and the known issues do not. It comes from [an earlier fix](restored-vm-yields-to-older-stay.md).

## Fix

The frames of an emulated VM are no evidence of a guest, so the attach dates its first claim, however long an outage delays that. The rack sets the flag 0x10 until a switch has accepted the stay,
and the switch then takes a number at most 100 ms after the arrival. It still takes the frame's date if the arrival is below the floor, if a complete table lacks the address, or while the history is lost. The bug remains in those cases.

**Cost:** a new flag in `LinkFrame` and `ProbeRelay`. A switch of 0e3c786 ignores it.

Tests: the script, `TestDelayedFirstClaimIsDatedByArrival`.

The expected failure `test/bugs/lifecycle/restored_vm_overrides_move_before_collection.py` shows what remains.
