# A VTEP that returns without a per-ES route gets that Ethernet segment's traffic

**Promise:** X10, B2.

**Trigger:** one of two VTEPs of an Ethernet segment reboots. Its routes are deleted, and traffic moves to the other. 5 s later it advertises its type 3 route, but no per-ES route, because that link is still down.

**Expected:** it is no next hop until it advertises a per-ES route.

**Got:** it is a next hop at once. With End-of-RIB, frames go to the dead link for 1.0 s. Without End-of-RIB they do so for the whole 10 s measured (727 of 2,230 frames); by the code, for 31 s.

**Runs:** 4 of 4, with scripted speakers. **Control** (per-ES route withdrawn before the session ends): passes, 2 of 2.

**Cause:** `importAttachment` (internal/interop/gateway/vteps.go:107-112) leaves the attachment up at the end of a session, and relies on the VTEP being unreachable. Any route makes it reachable again (line 84). The attachment is corrected only 1 s after `SourceSynchronized`.

**Fix:** write `LinkDown` for a VTEP's Ethernet segments once `isGone` holds, as for its addresses. Also do so at once when an unreachable VTEP is first heard, which covers an incomplete mesh.

**Elsewhere (from the code):** with an incomplete mesh, its former addresses and type 3 records return too.

## Fix

Found by an independent tester (a model). `test/bugs/gateway/returning_vtep_revives_dead_link.py` shows it.

A gateway writes a VTEP's attachments from its own routes before it makes that VTEP reachable again, and also 1 s after the VTEP is gone. `gateway.TestVTEPReturnsWithOnlyTheLinksThatItAdvertises` shows it, with a complete
and an incomplete mesh. Cost: a VTEP that returns is a next hop from its per-ES route on, not from its first route.
