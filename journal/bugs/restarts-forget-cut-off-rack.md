# Restarted switches have no path to a rack whose switches are cut off

**Promise:** B4, B5, C11.

**Trigger:** a rack's switches have no reflector, and their tunnels work. All reflectors restart together, with their disks. The other switches then restart one at a time.

**Expected:** unicast between the racks continues, as it does after the same restarts in another order.

**Got:** 0 of 40 frames in each direction, although the restarted switches serve and have the address. While a third rack's switches had not restarted, they relayed, and 3 to 6 of 40 frames from the cut-off rack were lost (seen once).

**Runs:** 3 of 3. Control (the reflectors restart one at a time): 0 of 2.

**Cause:** attachments are on no disk, and a reflector refuses the copies that other switches hold (`receiveAttachments`, internal/reflector/attachments.go). A restarted switch therefore has no next hop for the rack, and drops the cut-off switches' datagrams as `unknown_source` (`receiveFromTunnel`, internal/edge/switch.go).

**Fix:** store attachments, or restore them from the switches' copies.

**Same mistake:** removed-link-stays-after-reflector-restart and forgotten-sibling-times-out-live-rack.

## Fix

Found by an independent tester (a model). `test/bugs/recovery/restarts-forget-cut-off-rack.py` shows it.

A [placeholder](forgotten-sibling-times-out-live-rack.md) now makes the cut-off switches members of their rack. The restarted switches accept their datagrams, and find them by a path search.
