# An old rack overrides the newer location when its links return

**Promise:** B3, C14, H11.

**Trigger:** rack 2 loses its links for longer than `segment_hold_down`, or both its switches restart. Meanwhile its managed VM (sequence 100) is started in rack 1 with 101. The old port stays attached and sends nothing. The links return.

**Expected:** the old port becomes `superseded`.

**Got:** the change log is (100, rack 2), (101, rack 1), (101, rack 2), (102, rack 1). Every node points to the old rack until rack 1's switches probe again. While they have no reflector, that lasts, and the old port is `durable`.

**Runs:** 5 of 5, and once with restarted switches. Control (links stay up): 0 of 3.

**Cause:** internal/edge/learning/learn.go:254 answers `!isKnown && MayHaveExpired` while the tenant segment is still joining, when every address is unknown. The rack takes that verdict as a tie and raises its number without a guest frame (`handleRejection`, internal/rack/activity.go). 101 ties with the real move, and the higher rack ID wins.

**Fix:** give that verdict only if `tenant.IsComplete()`, and otherwise wait for the join.

**Same mistake:** `sequence++` after a timeout's tombstone collides with a migration's number in the same way, across a partition; not run.

## Fix

A rack that suspects a collected tombstone raises only its revision, which stays below the next number. During a join it goes at most 1 ns higher, and a later version of another rack supersedes it even under the same number ([rack-revisions](../rack-revisions.md)).

Tests: `test/bugs/lifecycle/returning-rack-overrides-new-location.py`, `TestLifecycleModel`.

Found by an independent tester (a model).
