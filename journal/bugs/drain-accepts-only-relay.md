# `drain` accepts a switch that relays between two others

- **Promise:** O10.
- **Trigger:** The tunnel from a rack's second switch to the only switch of another rack is cut, and a flow leaves the first rack. The operator drains its first switch, and stops it.
- **Got:** `drain` exits 0. After the stop, all 491 packets of 5 s are lost.
- **Cause:** The second switch uses the drained one as its relay. No next hop shows that, so [the first fix](drain-accepts-only-switch-with-tunnel.md) missed it.

## Fix

The drain of a whole switch also needs 250 ms in which its counter `redirected` does not rise. After a drain no switch has it as a next hop, so moves cause no redirection there.
The first test is the second half of the existing pause, and adds no time. After 5 s without such a period the drain is undone, with exit 1.

Rejected: letting a drained switch refuse to relay. The drain itself would then lose the traffic.

Cost: the drain is also refused if another switch could take over as the relay, after a short loss. A flow with pauses above 250 ms is not seen.

Found by a developer (a model), who reversed the flow of the first script. `test/bugs/operator/drain_accepts_only_relay.py` and `TestDrainIsRefusedWhileSwitchRelays` show it.
