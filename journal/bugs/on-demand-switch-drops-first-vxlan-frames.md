# A switch with `on_demand` drops a third party's first frames

Found by a tester (a model).

**Promise:** L18: a miss is no absence, and a frame waits for its lookup. X9.

**Trigger:** `import: on_demand`, and a tenant segment above `lookup_threshold`. A VM migrates to a switch that has had no third-party frame in that tenant segment. No fault.

**How it showed:** 2 s after the move, 0 of a VTEP's first 5 frames arrive, and the switch counts them as `segment_denied`. Later ones arrive. A restart of the switch has the same effect.
4 of 4 runs; the control, with `import: local`, passes.

**Cause:** `forwardFromThirdParty` (internal/edge/forwarding/vxlan.go) starts `LookUpFloodedRacks` and ignores its result. The VTEP's type 3 record is still unresolved, so the frame is denied instead of held.

**Fix:** the frame waits in the hold queue while that lookup, or the join, is pending, and is then checked again. A broadcast that has waited needs a flood lease from before its arrival, because an earlier holder may have delivered its own copy.

**Tests:** `test/bugs/gateway/on_demand_switch_drops_first_vxlan_frames.py`, `TestVXLANWaitsForLookupOfItsSender`.
