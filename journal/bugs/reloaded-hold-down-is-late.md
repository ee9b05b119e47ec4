# A lower `segment_hold_down` waits for the old value after a reload

- **Found by:** an independent tester (a model).
- **Promise:** O17.
- **How it shows:** After a reload from 1 h to 1 s, a tenant segment that is joined later is still imported 15 s after its last local address has left.
- **Cause:** `LeaveIdle` in `internal/edge/tenants/set.go` checks only the head of `idle`, which it assumes to be ordered by `checkAt`. One entry from before the reload blocks all later ones until its old deadline.
- **Release:** 0e3c786 has it too.
- **Fix:** a reload moves every deadline by the change (`RescheduleIdle`), which keeps their order.
- **Cost:** one pass over the queue per reload.

Tests: `test/bugs/recovery/reloaded_hold_down_is_late.py`, `TestReloadedHoldDownAppliesToEverySegment`.
