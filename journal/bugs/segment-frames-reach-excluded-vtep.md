# A VTEP gets the frames of a tenant segment that its `segments` excludes

**Promise:** docs/third-party-switches.md: `vteps[].segments` are "the shared tenant segments that it may use"; X9, X13.

**Trigger:** two VTEPs share an Ethernet segment. The second has `segments: [200]`, and its only route is a per-ES route with the route target of 200. A VM sends 64 flows to a host of tenant segment 100 on that Ethernet segment.

**Expected:** all go to the first VTEP, or the configuration is refused.

**Got:** 22 of the 64 flows go to the excluded VTEP. The documents say that per-EVI routes are ignored, but not that `segments` is.

**Runs:** 5 of 5, with scripted speakers. **Control** (no per-ES route of the second VTEP): passes, 3 of 3.

**Cause:** only `addMACRoute` checks `Segments` (internal/interop/gateway/decode.go:118). `addSegmentRoute` (line 82) creates an attachment for all tenant segments, and `forwardToThirdParty` (internal/edge/forwarding/vxlan.go:24) sends to any next hop.

**Fix:** refuse a configuration in which the VTEPs of one Ethernet segment differ in `segments` (internal/config/gateway.go:114). Or select only VTEPs that have a type 3 record in the tenant segment.

**Elsewhere:** none found.

## Fix

Found by an independent tester (a model). `test/bugs/gateway/segment_frames_reach_excluded_vtep.py` shows it.

Validation refuses an Ethernet segment whose VTEPs may use different shared tenant segments. An attachment has no tenant segment, so a filter in the data plane would have needed a second lookup per
frame, and all-active switches with different VLANs are a misconfiguration in any case. `config.TestVTEPsOfOneEthernetSegmentNeedEqualSegments` shows it.
Cost: such a file of 0e3c786 no longer loads. The changelog has the upgrade step.
