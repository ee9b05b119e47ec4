# A resumed rack process never announces its timed-out VMs

**Promise:** C32, C36, H10.

**Trigger:** a rack process is paused (SIGSTOP) for longer than `address_timeout` + 1.5 s, and resumed. Its addresses have timed out meanwhile, correctly.

**Expected:** they are known again within 5 s.

**Got:** every node is settled and the rack lists its managed and unmanaged VMs as `durable`, but they are still withdrawn 20 s later. By the code, that lasts until a VM sends a frame. After the collection, unicast to it is dropped.

**Runs:** 4 of 5, and once under random faults. Control (links cut for the same time): 0 of 3.

**Cause:** the rack dates a link's failure by its own detection, which follows the pause (internal/rack/lag.go:247). The link is up again at once, so `isNewLink` (line 261) is false, and `restartAnnouncements` does not run. The switches skip their probes because they rely on it (internal/edge/learning/learn.go:178).

**Fix:** measure the outage from the rack's last BFD transmission before the failure, or let the switch signal that it has withdrawn addresses.

**Same mistake:** short-link-failure-skips-reclaim.

## Fix

A switch that cannot probe a departed address says so in its BFD discriminator, and the rack then announces every VM, however short it has measured the outage. [rack-notices](../rack-notices.md) has the design and its cost.

Tests: `test/bugs/lifecycle/paused-rack-never-relearned.py`, `TestLifecycleModel`.

Found by an independent tester (a model).
