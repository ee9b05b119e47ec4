# A returning rack overrides a newer location

**Promise:** B3, C14, H11.

**Trigger:** a managed guest has `sequence` 1 in rack 1, as its only VM of that VNI. Rack 1 loses its links for longer than `segment_hold_down`. The VM is started in rack 2 with `sequence` 2, and is `durable`. The links return. The old device sends nothing.

**Expected:** the address stays in rack 2; rack 1's port is `superseded`.

**Got:** 40 ms after the return, a remote switch points to rack 1. Rack 1 is `durable`, rack 2 `superseded`. That lasts while the real guest is silent (8 s watched); one that answers a probe corrects it in 4 ms.

**Runs:** 4 of 4; 1 of 1 with the default hold-down. Control (no outage): 3 of 3 pass.

**Cause:** the switches have left the tenant segment. internal/edge/learning/learn.go:254 takes the empty table of the join for a collected tombstone, and rejects with the rack's own number. The rack raises 1 to 2, loses the tie, and raises again to 3: `handleRejection` (internal/rack/activity.go:95) asks the guest only if the winning number is strictly higher.

**Fix:** answer `MayHaveExpired` only from a complete table. Supersede a port also on a tie with another rack. Better, keep the rack's own increments in a field below the orchestrator's number.

**Same mistake:** vms.go:316. `vm activate` of a superseded port (activity.go:116) makes consecutive numbers without any explicit `sequence`.

## Fix

A rack that suspects a collected tombstone raises only its revision, which stays below the next number. During a join it goes at most 1 ns higher, and a later version of another rack supersedes it even under the same number ([rack-revisions](../rack-revisions.md)).

Tests: `test/bugs/lifecycle/link-return-overrides-newer-location.py`, `TestLifecycleModel`.

Found by an independent tester (a model).
