# One guest's permitted broadcasts fail every link of another rack

**Promise:** S14 (rate limits protect other tenants), C9.

**Trigger:** default settings. One guest in rack 1 sends 3,600 UDP broadcasts once a second, spread over two switches, so `rate_limit` stays 0. Rack 2 has 200 TAP guests of that tenant segment; the reference fabric has 600 addresses per rack.

**Expected:** no link fails, and another tenant's flow into rack 2 continues.

**Got:** both links of rack 2 fail: 7 to 12 failures in 6 bursts. The other tenant loses 52 to 63% of its packets, with gaps of 455 to 662 ms. 100 guests and 1,900 broadcasts also fail both links. The frames come from another rack and obey the limit, so this is not the unlimited traffic within a rack.

**Runs:** 3 of 3. **Control** (no broadcasts): no failure, no loss.

**Cause:** internal/driver/loop.go:170 bounds the data socket's input by messages (256, each up to 64 datagrams with UDP_GRO), not by time. Each broadcast costs one synchronous TAP write per port (internal/rack/ports.go:115). The loop sends no BFD packet until all writes end.

**Fix:** check the elapsed time between datagrams, and run `Advance`. Queue the fan-out per tenant segment, with a budget of writes per iteration.

**Same mistake:** `readDevice` (64 frames, each fanned out), and `searchIP` in internal/rack/probes.go (up to two writes per floating MAC).

## Status

Found by an independent tester (a model). `test/bugs/stress/broadcast-burst-fails-rack-links.py` shows it. Open.
