# A link outage under 1 s hides a move from the old rack

**Promise:** B3 (traffic follows a move), C32, H10; docs/hosts.md, States.

**Trigger:** the source rack of a prepared migration loses its links for 0.5 s, and the destination is activated meanwhile. Default settings.

**Expected:** after the links return, the source port is `superseded`, and guests of that rack reach the VM.

**Got:** 6 s later the VM is `durable` in both racks, managed or not. Every frame from a guest of the old rack goes to the abandoned port. Nothing ends that but a detach or a longer outage.

**Runs:** 4 of 4. Control (no outage): 3 of 3 pass.

**Cause:** `StartReclaim` (internal/edge/learning/learn.go:178) and `runProbeTask` (probe.go:74) drop the probe while the link is down, because "a rack that has lost its links announces its VMs again". The rack does so only after 1 s (internal/rack/lag.go:261).

**Fix:** keep the reclaim task until the link works and the rack has answered, as for `purposeLearn`.

**Same mistake:** a wrong withdrawal during such an outage is never repaired (last check of old-detach-deletes-newer-location). probe.go:109 sends only two probes, so datagram loss can have the same effect.

## Fix

A switch that cannot probe a departed address says so in its BFD discriminator, and the rack then announces every VM, however short it has measured the outage. [rack-notices](../rack-notices.md) has the design and its cost.

Tests: `test/bugs/lifecycle/short-outage-keeps-old-port-active.py`, `TestLifecycleModel`.

Found by an independent tester (a model).
