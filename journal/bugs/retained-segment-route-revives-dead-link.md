# A per-ES route that one gateway retains keeps a failed link in use

- **Promise:** X10, X14, B2.
- **Trigger:** VTEP 20 has two speakers with graceful restart. reflector-1 loses one of them. The VTEP's link fails, and both speakers withdraw the per-ES route on every remaining session, reflector-1's last. Scripted speakers send a KEEPALIVE every 30 s, as with default timers.
- **Expected:** the link is no next hop after 500 ms.
- **Got:** it is a next hop in 100 of 100 samples over 10 s. With a KEEPALIVE every second, for about 2 s.
- **Runs:** 3 of 3 after the first fixes of the gateway. **Control** (no lost session): passes, 2 of 2.
- **Released build (0e3c786):** fails too, 2 of 2, in 50 and 51 samples.
- **Cause (from the code):** the withdrawal sets `hasChanged` (`countSegmentRoute`, internal/interop/gateway/vteps.go), and the retained path keeps `routeCount` at 1. So `importAttachment` writes `LinkUp` at once over reflector-2's `LinkDown`. reflector-2 then waits for a message from both speakers.

## Fix

Found by an independent tester (a model) that tried to break those fixes. `test/bugs/gateway/retained_segment_route_revives_dead_link.py` shows it.

Only an advertisement sets a link up at once. A withdrawal can only set it down.
