# A durable address is permanently absent on one switch

**Promise:** B4, C18, C32.

**Trigger:** a rack process is down until its managed VM's address has timed out and the tombstone is collected (over 15 minutes by default). It starts again while one remote switch still has that tombstone. The script pauses that switch for 3 s. The random collection delay suffices too: with 320,000 addresses and no pause, two switches lost it (one run).

**Expected:** every switch of the tenant segment has the address.

**Got:** the VM is `durable` and all nodes are settled, but that switch has no record, 20 s later too. Nothing compares the tables until a session is resynchronized.

**Runs:** 7 of 7. Control (no pause): 0 of 4.

**Cause:** a restored VM is announced under its saved number without `mayHaveExpired`, which only the loss of the last link sets (internal/rack/lag.go:271; not vms.go:273). The live record then has the tombstone's number. The switch discards it (internal/replication/replica/client_feeds.go:363), and then collects the tombstone (client.go:250).

**Fix:** set `mayHaveExpired` for restored VMs (after fixing returning-rack-overrides-new-location). Also request a repair after collecting a tombstone that has hidden a reflector's live record.

**Same mistake:** attaching a `failed` VM again with its previous `sequence`; not run.

## Fix

A restored VM is announced as one that may have expired. If the switch does not know the address, the rack raises its revision above any tombstone of the stay ([rack-revisions](../rack-revisions.md)). Attaching a failed VM again under its number gives it a new revision too.

Test: `test/bugs/lifecycle/restored-vm-hidden-by-tombstone.py`.

Found by an independent tester (a model).
