# After a long pause of a rack process, its VMs stay unknown

**Promise:** C32, H14, H10.

**Trigger:** SIGSTOP of a rack process for longer than `address_timeout` + 1.5 s, then SIGCONT.

**Expected:** the timeouts are legitimate, but 5 s after the resume every table has the VMs again, as after a link outage.

**Got:** the links are next hops again and the VMs are `durable`, but their addresses stay withdrawn, managed or not. A client in another rack cannot reach them (watched for 25 s). Nothing announces an idle guest again.

**Runs:** 4 of 4 with `address_timeout: 3s`; 1 of 1 with the defaults and a pause of 385 s. Control (links cut for the same time): 4 of 4 pass.

**Cause:** internal/rack/lag.go:247 dates a link failure at its detection, which is the resume. The link is up about 100 ms later, so `isNewLink` (line 261) is false and `restartAnnouncements` does not run. The switches rely on that announcement: `StartReclaim` (internal/edge/learning/learn.go:178) drops its probe while the link is down.

**Fix:** measure the outage from the last BFD exchange before the stall. Queued packets refresh `heardAt`, so use the last send time, or treat any stall of `minExpiryTime` as a new link.

**Same mistake:** `detachedAt` (lag.go). A VM that moves away during a pause is never superseded; see short-outage-keeps-old-port-active.

## Fix

A switch that cannot probe a departed address says so in its BFD discriminator, and the rack then announces every VM, however short it has measured the outage. [rack-notices](../rack-notices.md) has the design and its cost.

Tests: `test/bugs/lifecycle/paused-rack-never-announces-again.py`, `TestLifecycleModel`.

Found by an independent tester (a model).
