# A retained route moves a host back after a move without MAC Mobility

Found by an independent tester (a model). `test/bugs/gateway/retained_route_reverts_cold_move.py` shows it.

- **Promise:** X14, B3.
- **Trigger:** one of two gateways loses its session to VTEP 20, and retains its routes by graceful restart. VTEP 20 withdraws a host at the other gateway. VTEP 21 then learns it as a new host, with the same MAC Mobility number 0, and the other gateway writes that first. VTEP 20 reconnects with its forwarding state, and takes 4 s to send End-of-RIB.
- **Expected:** the host stays in rack 921.
- **Got:** 1 s after the reconnection the switches have the old rack 920, until 1 s after End-of-RIB.
- **Runs:** 3 of 3. **Control** (End-of-RIB at once): passes.
- **Released build (0e3c786):** fails too; the record alternates each second. The fix of `reconnection-revives-retained-routes.md` misses this order.
- **Cause (from the code):** the tombstone makes the retained path doubted. When the paths explain the record of rack 921, `getContradictionTime` (internal/interop/gateway/evidence.go) clears the doubt of every path with the same mobility, as having "only lost a tie". The retained path would win that tie, and was left out only because its session is closed. After the reconnection `isConfirmed` accepts it, and the audit writes it.
- **Elsewhere (from the code):** the demotion to LLGR_STALE replaces the `path`, which also drops `doubtedAt`. A silently broken session keeps such a path too, and it is written when the new location is withdrawn.

## Fix

A path records whether a third party's record with equal mobility is the only cause of its doubt. Only such a doubt is cleared, and only if the path does lose that tie.
The demotion to LLGR_STALE keeps the doubt. `gateway.TestRetainedPathStaysDoubtedAfterMoveWithEqualMobility` shows it too.
