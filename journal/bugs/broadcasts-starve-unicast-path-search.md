# Broadcasts use the whole budget of path requests

**Promises:** C9, C11; docs/protocol.md, Path search ("at most half for broadcasts", "every 250 ms for broadcasts").

**Trigger:** both switches of 100 racks are killed. Their tenant goes on sending 1,000 broadcasts per second, half of the limit. Another tenant's unicast flow from the same rack then needs a relay, because its tunnels are cut.

**Expected:** that flow pauses for under 500 ms.

**Got:** its longest pause is 3.0 to 4.1 s, and 40 to 56 of 150 frames arrive.

**Runs:** 4 of 4. **Control** (no broadcasts): passes 3 of 3.

**Cause:** `probePaths` tests `p.Kind == packet.KindBroadcast` (internal/edge/paths/search.go:55). At the ingress the kind is still `KindLinkFrame`, because `FloodFrame` (internal/edge/forwarding/broadcast.go:43) never sets it. So a broadcast has the spacing and the full budget of unicast, and the first one of each interval spends all 128 requests on dead racks.

**Fix:** set `p.Kind` in `FloodFrame`, or test the destination MAC.

**Same mistake:** a held broadcast copies that kind (hold.go, `enqueueHeld`). See also unicast-to-failed-racks-starves-path-search, which this fix does not repair.

## Fix

Found by an independent tester (a model). `test/bugs/forwarding/broadcasts-starve-unicast-path-search.py` shows it.

The ingress now routes a broadcast as `KindBroadcast` (`FloodFrame`), so it has the spacing and the half budget that the protocol gives it.
The rest is in [unicast-to-failed-racks-starves-path-search](unicast-to-failed-racks-starves-path-search.md). The script shows the fix.
