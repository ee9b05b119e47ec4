# A flow with a period over 2 s never leaves a failed path

**Promises:** B10, B5, C9, C3.

**Trigger:** flows send one frame per 2.5 s, as heartbeats do, and no other traffic uses the tunnel. Either the tunnels to one of the destination's two switches are cut, or that switch is killed while the ingress has no reflector. The other switch works.

**Expected:** the frames before the detection are lost (C10), and later ones arrive.

**Got:** in both cases 0 of 8 broadcasts, and 0 of 8 frames of each unicast flow that hashes to that switch. The ingress detects the failure after each frame, and forgets it before the next.

**Runs:** 3 of 3. **Control** (one frame per second): passes 2 of 2.

**Cause:** internal/edge/paths/echo.go:164. `watchTunnel` calls `forgetFailure` after `PathHoldDown` (2 s) without use, although no echo was answered. The tunnel is then `Healthy` and a next hop.

**Fix:** keep a tunnel failed until it answers. Stop watching it when idle; `RetestTunnels` already tests it at the next frame.

**Same mistake, not run:** a search, with its relay and `avoidedUntil`, expires after 2 s (search.go, `getOrCreateSearch`). So does `lossyUntil` (internal/steering/monitor.go).

## Status

Found by an independent tester (a model). `test/bugs/forwarding/periodic-flow-lost-on-failed-tunnel.py` shows it. Open.
