# A port's own MAC does not fail over to another port of its rack

Suspected by an independent tester (a model), and reproduced during the fix.

- **Promise:** H15.
- **Trigger:** No fault. A port lists the own MAC of another port of its rack in `macs`, and starts to send from it, as the second interface of an active-backup bond does.
- **Expected:** The MAC is on the port that has sent from it last.
- **Got:** 0 of 20 pings are answered. `--control`, with the ports in two racks, passes.
- **Cause:** `claimFloatingMAC` (internal/rack/floating.go) refuses another VM's own address, so the frames count as `dropped_port_source`.

Tests: `test/bugs/lifecycle/bond_with_port_mac_does_not_fail_over.py`.

## Fix

If both ports are active, such a frame counts for the VM that owns the MAC, and its unicast and probes go to the sender until the owner's port sends again (`claimPortMAC`).
Before either has sent, as after a restart, both get them. It costs a scan of the tenant segment's ports for each frame to a guest that has sent nothing.

While the owner's port is `inactive`, `superseded` or `failed`, the frames are still dropped, until it is detached.

`TestOwnMACFailsOverToPortThatListsIt` fails without the fix.

The expected failure `test/bugs/lifecycle/inactive_port_blocks_shared_mac.py` shows what remains.
