# An LLGR_STALE path at one gateway moves a host back to its older location

- **Promise:** X14, B3, X11.
- **Trigger:** VTEP 20 still advertises a host with MAC Mobility 0, and VTEP 21 with 1. reflector-1 alone loses speaker 21, which has long-lived graceful restart. Scripted speakers send a KEEPALIVE every 30 s, as with default timers.
- **Expected:** nothing changes, since reflector-2 has the live path.
- **Got:** 3 s after the loss, the host is in rack 920 for the remaining 9 s observed. With a KEEPALIVE every second, for 1 s.
- **Runs:** 3 of 3 after the first fixes of the gateway. **Control** (no lost session): passes, 2 of 2.
- **Released build (0e3c786):** passes, 2 of 2. This is a regression.
- **Cause (from the code):** `isLaterLocation` (internal/interop/gateway/import.go) accepts a lower number if `hasOnlyStalePaths`, which is this gateway's view alone. reflector-2 then needs a later message from speaker 21 to correct the record.

## Fix

Found by an independent tester (a model) that tried to break those fixes. `test/bugs/gateway/stale_path_at_one_gateway_reverts_move.py` shows it.

Every connected speaker now has a [marker](lost-second-speaker-withdraws-hosts.md). LLGR_STALE counts only if no reflector has a session with a speaker of that VTEP.
