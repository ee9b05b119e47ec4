# `drain` accepts the only switch through which a rack reaches another

- **Promise:** O10.
- **Priority:** 2.
- **Trigger:** The tunnel from a rack's second switch to the only switch of another rack is cut, and no further switch can relay. Traffic uses the first switch, and every node is settled. The operator drains that switch, and stops it.
- **Got:** `drain` exits 0. After the stop, every packet between the two racks is lost.
- **Runs:** 3 of 3 at 2e9e2cc1.
- **Control:** passes 3 of 3. No tunnel is cut.
- **Cause:** `Selector.ListLastLinks` (internal/edge/paths/describe.go) and `drainConfirmation` (internal/ops/operator/drain.go) compare only the states of links. Nothing tests whether traffic has left the drained switch.

## Fix

After its final 500 ms, `drain` asks the switches again. If one has the drained link as its next hop although another link is up, its tunnel to that one has failed.
The drain is then undone, with exit 1, after `--timeout`. The check follows the pause because a switch finds a failed tunnel only with the traffic that the drain moves to it.

Rejected: watching the drained switch's count of delivered frames. Broadcasts, probes and third-party switches keep it rising.

Cost: a second request to each switch. The drain is also refused if a relay could carry the traffic. Not covered: a cut tunnel that carries no traffic during the drain.
For the reverse direction, see [the next entry](drain-accepts-only-relay.md). Test: `TestDrainIsRefusedWhileLinkRemainsNextHop`.

Found by a tester (a model). `test/bugs/operator/drain_accepts_only_switch_with_tunnel.py` shows it.
