# A flow with a period over 2 s never leaves a failed path

**Promises:** B10, B5, C9, C3.

**Trigger:** flows send one frame per 2.5 s, as heartbeats do, and no other traffic uses the tunnel. Either the tunnels to one of the destination's two switches are cut, or that switch is killed while the ingress has no reflector. The other switch works.

**Expected:** the frames before the detection are lost (C10), and later ones arrive.

**Got:** in both cases 0 of 8 broadcasts, and 0 of 8 frames of each unicast flow that hashes to that switch. The ingress detects the failure after each frame, and forgets it before the next.

**Runs:** 3 of 3. **Control** (one frame per second): passes 2 of 2.

**Cause:** internal/edge/paths/echo.go:164. `watchTunnel` calls `forgetFailure` after `PathHoldDown` (2 s) without use, although no echo was answered. The tunnel is then `Healthy` and a next hop.

**Fix:** keep a tunnel failed until it answers. Stop watching it when idle; `RetestTunnels` already tests it at the next frame.

**Same mistake, not run:** a search, with its relay and `avoidedUntil`, expires after 2 s (search.go, `getOrCreateSearch`). So does `lossyUntil` (internal/link/steering/monitor.go).

## Fix

Found by an independent tester (a model). `test/bugs/forwarding/periodic-flow-lost-on-failed-tunnel.py` shows it.

A tunnel stays failed until it answers, or until the reflectors hear its switch anew. While a reflector hears the switch, the tunnel is tested every 2 s without traffic too.

The first attempt also kept the switch out of the next hops. The checker's convergence rule failed it in scenarios with a permanent partition: an idle table must equal the records.
So after 2 s without a frame the switch is listed again (`tunnel.isIdle`), but the path selection gives it no frame, and the next frame for one of its racks removes it again.

Keeping the failure of a switch that no reflector hears was tried too. Nothing retests that tunnel while the rack has another next hop, and two saved scenarios then had late withdrawals in a quarter of their seeds.
Such a switch must answer before it gets a frame, so its failure is still forgotten.

The same rule now holds for a [lossy path](path-losing-large-frames-never-avoided.md), and for a link that its switch has reported unusable while the record says otherwise (`TestSparseFlowAvoidsLinkReportedUnusable`).

**Cost:** one echo per failed tunnel every 2 s. For up to 2 s after a repair, the first frame for a rack that has no other path waits one round trip. The script shows the fix.
