# A rolling restart of a rack's switches leaves its running VM unknown

**Promise:** C17, C32, H10.

**Trigger:** a MAC is alive in two racks, and the reclaims have backed off to 8 s. The switches of the rack without the address restart one at a time. Later the other rack's VM is deleted.

**Expected:** the address keeps alternating, and ends in the rack of the remaining VM.

**Got:** it never returns. The remaining VM is `durable`, and every table names the rack of the deleted one. With managed VMs the address is withdrawn instead (seen in 1 of 2 runs). By the code, that lasts until the VM sends a frame.

**Runs:** 3 of 3, and 3 of 3 with an earlier form of the checks. Control (no restart): 0 of 2.

**Cause:** only a reclaim task in the switch's memory records that the rack may still have the VM. `changeLocation` (internal/edge/replica.go) starts it when a record leaves the rack, which a restarted switch never sees. The rack announces all its VMs again only if no link has stayed up (`applyTransition`, internal/rack/lag.go), and it has had its verdict.

**Fix:** let the rack announce a VM again until it is accepted, once a probe has had the superseded flag. Or announce every VM to a restarted switch.

**Same mistake:** short-link-failure-skips-reclaim.

## Fix

The notice does not wait for the backoff, so the rack announces the VM itself until it has a verdict. A rack also announces every VM once all its switches have restarted ([rack-notices](../rack-notices.md)).

Cost: the losing VM of a duplicate is `pending`, and its rack is not settled.

Test: `test/bugs/lifecycle/switch-restarts-end-reclaim.py`.

Found by an independent tester (a model).
