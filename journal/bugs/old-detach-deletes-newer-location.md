# Detaching a failed port withdraws the VM's newer location

**Promise:** C16, B3, B4.

**Trigger:** a managed VM with `sequence` 1 crashes in rack 1 (`failed`). It is started in rack 2 with `sequence` 2, and is `durable`. The failed port is detached, as docs/hosts.md says.

**Expected:** the address stays in rack 2.

**Got:** without a fault, a remote switch has it withdrawn for 3 to 6 ms. If rack 2's links are down for 0.5 s at that moment, it stays withdrawn (10 s watched), while rack 2 reports `durable`.

**Runs:** 4 of 4. Control (`sequence` 3): 3 of 3 pass.

**Cause:** `DeleteVM` (internal/rack/vms.go:316) announces the deletion with its number + 1, and a tombstone wins a tie (internal/core/fabric/records.go, `Supersedes`). docs/hosts.md asks only for a number "above that of the VM's previous location". `vm prepare` avoids this by adding 2 (internal/cli/operatorcmd/vm_migration.go:83); the API does not.

**Fix:** a deletion keeps its number, and its verdict carries a deleted flag.

**Same mistake:** the deletion of an active port that is not yet superseded; every other increment by the rack (activity.go:105 and 116).

## Fix

A deletion keeps the version of its stay, and a flag marks its verdict. No rack adds to a sequence number any more. [rack-revisions](../rack-revisions.md) has the design and its cost.

Tests: `test/bugs/lifecycle/old-detach-deletes-newer-location.py`, `TestDeletionEndsOnlyWithItsOwnVerdict`, `TestLifecycleModel`.

Found by an independent tester (a model).
