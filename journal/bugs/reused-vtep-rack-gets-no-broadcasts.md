# A rack that reuses a removed VTEP's ID gets no broadcasts

**Promise:** C3, H18.

**Trigger:** remove a VTEP from `gateway.vteps`, and restart the reflectors. Later add a rack of the fabric's own with the freed ID. The VTEP's address is lower than the router IDs of the new switches. Every configuration is accepted.

**Expected:** the rack works like any other.

**Got:** every node is settled, but 10 s later the rack still gets none of another rack's broadcasts. Unicast works.

**Runs:** 4 of 4. **Control** (the VTEP had another ID): passes, 2 of 2. One run with a VTEP address above the router IDs passed too.

**Cause:** nothing removes a third-party attachment: `importAttachment` (internal/interop/gateway/vteps.go:100) writes only configured ones, and internal/reflector/orphans.go withdraws only addresses. `Rack.IsThirdParty` (internal/edge/paths/thirdparty.go:11) tests the member with the lowest ID, so `FloodFrame` (internal/edge/forwarding/broadcast.go:46) treats the rack as a third party's without a type 3 route.

**Fix:** write `IsRemoved` attachments for an unconfigured, unheard VTEP. Count a rack as third-party only if all its members are.

**Elsewhere:** `isThirdParty` (internal/ops/operator/trace.go:150) and `formatESI` (internal/reflector/gateway.go:61) also test only the first member.

## Fix

Found by an independent tester (a model). `test/bugs/gateway/reused_vtep_rack_gets_no_broadcasts.py` shows it.

Reflectors remove the links of an unconfigured VTEP that nobody hears ([with the renumbering](renumbered-vtep-duplicates-broadcasts.md)). They also remove the third-party links of a rack that one of our own reachable switches is attached to,
which needs no complete mesh. Switches take removed links out of a rack, so the tests of its first member are right again. The script shows it.
Cost: a reflector without `gateway` cannot tell a removed VTEP from a silent one, so it removes those links too. The gateway writes them again when it hears the VTEP.
