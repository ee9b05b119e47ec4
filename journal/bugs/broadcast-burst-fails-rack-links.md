# One guest's permitted broadcasts fail every link of another rack

**Promise:** S14 (rate limits protect other tenants), C9.

**Trigger:** default settings. One guest in rack 1 sends 3,600 UDP broadcasts once a second, spread over two switches, so `rate_limit` stays 0. Rack 2 has 200 TAP guests of that tenant segment; the reference fabric has 600 addresses per rack.

**Expected:** no link fails, and another tenant's flow into rack 2 continues.

**Got:** both links of rack 2 fail: 7 to 12 failures in 6 bursts. The other tenant loses 52 to 63% of its packets, with gaps of 455 to 662 ms. 100 guests and 1,900 broadcasts also fail both links. The frames come from another rack and obey the limit, so this is not the unlimited traffic within a rack.

**Runs:** 3 of 3. **Control** (no broadcasts): no failure, no loss.

**Cause:** internal/sys/driver/loop.go:170 bounds the data socket's input by messages (256, each up to 64 datagrams with UDP_GRO), not by time. Each broadcast costs one synchronous TAP write per port (internal/rack/ports.go:115). The loop sends no BFD packet until all writes end.

**Fix:** check the elapsed time between datagrams, and run `Advance`. Queue the fan-out per tenant segment, with a budget of writes per iteration.

**Same mistake:** `readDevice` (64 frames, each fanned out), and `searchIP` in internal/rack/probes.go (up to two writes per floating MAC).

## Fix

Found by an independent tester (a model). `test/bugs/forwarding/broadcast-burst-fails-rack-links.py` shows it.

The rule is that work between two runs of the timers is bounded by writes or time, not by messages.

- A rack process starts fan-outs for 512 port writes per `Advance`. Further multicast frames, broadcast probes included, wait in a queue in which the tenant segments take turns (internal/rack/fanout.go).
- A switch routes broadcasts for 512 racks per `Advance`, with the same kind of queue (internal/edge/forwarding/floodqueue.go).
- The driver starts no further batch of a data socket once the input time of the iteration has passed.

**Cost:** a queued frame is copied once, and unicast can overtake it. A tenant segment that sends more than the process can write loses the excess beyond 8,192 frames, counted as `dropped_fan_out_queue`.
The script and `broadcast-burst-fails-all-rack-links` show the fix.
