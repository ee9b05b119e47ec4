# An LLGR_STALE route keeps a host at a dead VTEP against a live route

**Promise:** X2 (a route that is not LLGR_STALE wins), X11, B3.

**Trigger:** a speaker with long-lived graceful restart dies. After its restart time, the reflector withdraws its stale routes from a speaker without that capability. The host starts behind that second speaker, which knows no earlier route and sends no MAC Mobility number.

**Expected:** the switches use the live route. It also wins the tie of RFC 7432 section 15, by its lower next hop.

**Got:** they point to the dead VTEP for all 20 s observed; by the code, until the stale time (here 1 hour) ends.

**Runs:** 4 of 4, with scripted speakers. **Control** (graceful restart alone): passes, 2 of 2.

**Cause:** the gateway ignores LLGR_STALE: `comparePaths` (internal/interop/gateway/import.go:83) lacks it, and `isLaterLocation` (line 216) needs a higher number. The correction (line 169) never applies, because the retained routes keep the dead VTEP reachable, so `hasEveryRoute` (vteps.go:128) is false.

**Fix:** record staleness in `path`, rank it first, and let a live path replace a record that only stale paths support.

**Elsewhere (from the code):** a stale per-ES route stays a next hop beside a live one, and a stale sticky route keeps refusing a VM.

## Fix

Found by an independent tester (a model). `test/bugs/gateway/stale_route_pins_host_to_dead_vtep.py` shows it.

`comparePaths` ranks LLGR_STALE last, and a live path replaces a record that only stale paths support. If another gateway then restores the record, this one does not try again ([the rule](silent-session-reverts-moves.md)).
`gateway.TestLivePathReplacesLongLivedStalePath` shows it. A stale per-ES route stays a next hop until its time ends, as docs/third-party-switches.md says of graceful restart.
