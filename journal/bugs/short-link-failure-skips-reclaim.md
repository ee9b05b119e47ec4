# A tombstone that arrives during a short link failure is never corrected

**Promise:** C32, O9, H10.

**Trigger:** a rack's links are down for 0.5 s. Meanwhile `/v1/forget` withdraws two of its running VMs.

**Expected:** "a VM that exists is learned again".

**Got:** every node is settled and both VMs are `durable`, but they are still withdrawn 20 s later. By the code, that lasts until a VM sends a frame.

**Runs:** 4 of 4. Control (links down for 2 s): 0 of 3.

**Cause:** `StartReclaim` returns if the link does not work, because "a rack that has lost its links announces its VMs again" (internal/edge/learning/learn.go:178). The rack does that only after 1 s without a link (internal/rack/lag.go:261).

**Fix:** keep the reclaim task until the link returns, as for a learning task.

**Same mistake:** `runProbeTask` ends a reclaim task on a link failure. Any wrong record in that window becomes permanent, such as those of detach-at-old-rack-deletes-new-location and returning-rack-overrides-new-location; not run.

## Fix

A switch that cannot probe a departed address says so in its BFD discriminator, and the rack then announces every VM, however short it has measured the outage. [rack-notices](../rack-notices.md) has the design and its cost.

Tests: `test/bugs/lifecycle/short-link-failure-skips-reclaim.py`, `TestLifecycleModel`.

Found by an independent tester (a model).
