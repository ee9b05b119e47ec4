# A switch imports a VNI outside the segments of its only link

**Promise:** S2: never imported for that rack.

**Trigger:** remove VNI 100 from the `segments` of a rack that has a VM in it, and restart the switch. `segment_hold_down` is 1 s. After 4 s, attach a new VM of VNI 100 behind another switch.

**Expected:** the restarted switch lacks the new address. The documented limit covers only existing addresses.

**Got:** it has the new address of the other rack. Frame delivery was not measured.

**Runs:** 3 of 3. **Control** (no VM in the removed VNI): 2 of 2 pass.

**Cause:** not fully traced. The reflector lists the tenant segments with addresses in the rack (`SendRackSegments`), and the switch receives them at internal/edge/feeds/feed.go:209. No code in internal/edge/feeds or tenants/set.go calls `IsPermitted`.

**Fix:** import and retain a tenant segment only for links that permit it, or document the exception.

**Elsewhere (from the code, not run):** `ReconfigureLink` (internal/edge/tenants/admission.go) leaves no tenant segment after `config apply`.

## Fix

Found by an independent tester (a model). `test/bugs/recovery/removed_segment_stays_imported.py` shows it.

RackSegments, and each change that points to a rack of the switch, caused a join without a look at `segments`. Both now go through `JoinIfPermitted`. The switch remembers such a tenant segment, and imports
it when a link permits it again, or for [a deletion](k20-removed-segment-keeps-address.md).

A running switch keeps the import while its racks have addresses there, so that they age. Cost: after its restart, the address of an unmanaged VM in a denied tenant segment no longer ages.
