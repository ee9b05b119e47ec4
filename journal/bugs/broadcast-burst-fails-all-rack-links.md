# A permitted burst of broadcasts takes every link of a rack down

**Promises:** C9; S14 (isolation of tenant segments). No fault is injected.

**Trigger:** a rack has 500 TAP guests in one tenant segment. A VM of another rack sends 1,900 broadcasts back to back. The default limit permits 2,000.

**Expected:** the links stay up, and another tenant's flow out of the rack does not pause for 500 ms.

**Got:** both switches log `link down`, and that flow pauses for 0.93 to 1.22 s. Its frames arrive late, and none is lost. With 200 guests, 1,000 broadcasts failed a link (one run).

**Runs:** 4 of 4. **Control** (the same broadcasts within 4 s): passes 3 of 3.

This differs from K57 and K63: the process is running, inside one iteration of its loop.

**Cause:** `receiveDatagrams` (internal/sys/driver/datagrams.go:86) is bounded by messages, not by time. `maxDataBatches` (loop.go:20) is meant as 256 datagrams, but with `UDP_GRO` a message holds up to 64. Each broadcast costs one write per port (internal/rack/ports.go:115). So about 950,000 writes run without an `Advance`, and no BFD packet leaves for any rack of the process.

**Fix:** check the elapsed time between datagrams. After `minInputTime`, run `Advance` and the other descriptors, and keep the rest of the batch.

**Same mistake, not run:** `readDevice` (64 frames times all ports), and a switch that floods a burst to thousands of racks.

## Fix

Found by an independent tester (a model). `test/bugs/forwarding/broadcast-burst-fails-all-rack-links.py` shows it.

It has the cause and the fix of [broadcast-burst-fails-rack-links](broadcast-burst-fails-rack-links.md).
