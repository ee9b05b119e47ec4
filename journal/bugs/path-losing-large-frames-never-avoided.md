# A path that loses every frame, but passes small probes, is never avoided

**Promises:** C10, C9.

**Trigger:** the tunnels to one of a rack's two switches, or that switch's link, silently drop IP packets above 1,200 bytes, as a wrong port MTU does. Flows send frames of 1,400 bytes. The other switch has no fault.

**Expected:** the flows avoid the lossy path.

**Got:** the flows that hash to it deliver 0 of 30 frames at 5 per second (tunnel), and 10 to 13% at 500 per second (tunnel or link), for as long as the fault lasts.

**Runs:** 4 of 4. **Control** (the path drops every size): at least 96% arrive, 3 of 3. Random loss of 30% on the tunnel is avoided too.

**Cause:** internal/steering/monitor.go:99. The frame's request is lost, the small `EchoRequest` or `LinkProbe` is answered, and the path is `Healthy` at once. Every acknowledgement then shows a loss, so `losses` is all ones. "Consecutive losses count once" reduces that to one loss, and the path never becomes `Lossy`.

**Fix:** count two losses separately if a request that was sent between them was acknowledged. Pad a probe to the size of the lost frame.

**Same mistake:** the rack uses the same `Monitor`. Its uplink delivered 515 of 1,500 frames in one run.

## Status

Found by an independent tester (a model). `test/bugs/forwarding/path-losing-large-frames-never-avoided.py` shows it. Open.
