# A path that loses every frame, but passes small probes, is never avoided

**Promises:** C10, C9.

**Trigger:** the tunnels to one of a rack's two switches, or that switch's link, silently drop IP packets above 1,200 bytes, as a wrong port MTU does. Flows send frames of 1,400 bytes. The other switch has no fault.

**Expected:** the flows avoid the lossy path.

**Got:** the flows that hash to it deliver 0 of 30 frames at 5 per second (tunnel), and 10 to 13% at 500 per second (tunnel or link), for as long as the fault lasts.

**Runs:** 4 of 4. **Control** (the path drops every size): at least 96% arrive, 3 of 3. Random loss of 30% on the tunnel is avoided too.

**Cause:** internal/link/steering/monitor.go:99. The frame's request is lost, the small `EchoRequest` or `LinkProbe` is answered, and the path is `Healthy` at once. Every acknowledgement then shows a loss, so `losses` is all ones. "Consecutive losses count once" reduces that to one loss, and the path never becomes `Lossy`.

**Fix:** count two losses separately if a request that was sent between them was acknowledged. Pad a probe to the size of the lost frame.

**Same mistake:** the rack uses the same `Monitor`. Its uplink delivered 515 of 1,500 frames in one run.

## Fix

Found by an independent tester (a model). `test/bugs/forwarding/path-losing-large-frames-never-avoided.py` shows it.

Two losses count separately if a request between them was acknowledged. The monitor remembers the largest frame that has had no acknowledgement, and probes are padded to that size while the path is not silent.
A lossy path stays lossy until such a request is acknowledged, also across pauses of the traffic. Failure detection keeps its small requests, so a path that carries small frames is never withdrawn for this.

Keeping the verdict without testing an idle tunnel failed the checker's convergence rule, so an idle lossy tunnel gets one request every 2 s.

**Cost:** 16 bytes per tunnel, and large probes on a lossy path. An older node ignores the padding. A path is still not avoided if under about a tenth of its requests are large.
The script and `TestPathThatLosesLargeFramesStaysLossy` show the fix.
