# Different `bfd_interval` values cut off healthy switches

**Promise:** B3, C13.

**Trigger:** no fault. The reflectors have `bfd_interval: 2s` and the switches the default, as during a rolling change of that key. No document requires equal values. By the code, any ratio above 7 suffices.

**Expected:** moves within 1 s, or a refused session.

**Got:** every node becomes settled, but 25 of 36 moves take over 1 s, and many over 3 s.

**Runs:** 3 of 3. Control (2s on every node): 0 of 2; each move takes 10 ms.

**Cause:** BFD negotiates the larger interval, but the lease uses the local one (internal/link/peering/peering.go:61). After 7 local intervals without a packet, the switch counts as cut off until the next exchange.

**Fix:** derive the lease from the negotiated interval.

**Same mistake:** the reflector's end. With 500ms on switches only, it counted 8 `expired_leases` for 6 routes.

## Fix

Found by an independent tester (a model). `test/bugs/recovery/mixed-bfd-interval-delays-moves.py` shows it.

Each end derived the lease, and the session's other timers, from its own `bfd_interval`, although both send at the longer one. `Peering.ReceiveBFD` now takes the longer of the two for all of them.
Cost: a switch with a slower reflector detects its isolation by that one's interval. Tests: the script, `TestLeaseFollowsTheLongerIntervalOfTheTwoEnds`.
