# The detach of its standby port disconnects a silent bond

Found by an independent tester (a model).

- **Promise:** H14, H15.
- **Trigger:** No fault. A bond has failed over to its backup port, and the port that owns the MAC is detached.
- **Got:** 0 of 40 pings are answered. The next frame of the guest repairs it.
- **Cause:** `removePort` (internal/rack/ports.go) discards `port.backup`. The MAC does not become a floating MAC of the port that has sent from it last, so the rack drops its unicast and probes.
- **0e3c786:** The failover itself fails, as in 012c370.

Tests: `test/bugs/lifecycle/detach_of_standby_port_disconnects_bond.py`.

**Fix:** a detach leaves the MAC to the backup port, as a floating one. A first version did so only in `DeleteVM`, which the daemon calls only for a managed VM. Test: `TestOwnMACFailsOverToPortThatListsIt`.
