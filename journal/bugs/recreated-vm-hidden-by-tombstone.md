# A new VM that reuses a MAC with a lower sequence is permanently absent on one switch

Found by an independent tester (a model).

**Promise:** B4, C18, C32. docs/hosts.md permits the numbers: "Counting 1, 2, 3 is enough".

**Trigger:** a managed VM with sequence 5 is deleted. One importing switch is paused for less than `tombstone_retention`, and the other nodes collect the tombstone meanwhile.
A new VM with the same MAC is attached with sequence 1, and becomes `durable`. The switch resumes.

**Expected:** every switch of the tenant segment has the address within 5 s.

**Got:** that switch has no record 16 s later, and reports `settled`. Nothing compares the tables until a session is resynchronized.

**Runs:** 4 of 4. The control uses sequence 6, and exits 0 (2 of 2). It did not show in one run each with a partition instead of the pause, or with only the random collection delay of 60,000 addresses.

**Cause:** the switch reads the new floor and the route from every feed before `CollectTombstones` (internal/edge/tenants/retention.go) runs. `receiveChanges` (internal/replication/replica/client_feeds.go) discards the route,
which loses to a tombstone that is already collectable. The collection then deletes that too. The switch is not behind, so it stages no copy.
The fix of `restored-vm-hidden-by-tombstone` changed only the rack's revision, which does not help a lower number.

**0e3c786:** has it (1 run).

## Fix

A switch or reflector remembers each tombstone to which a later claim has lost (`internal/replication/replica/hidden.go`). Once the floor has passed it, it collects that tenant segment and compares it with the sender's.
Replacing a collectable tombstone on arrival would not do: a batch of changes precedes the floor in its stream.

Tests: `test/bugs/recovery/recreated_vm_hidden_by_tombstone.py`, `TestSwitchRequestsARecordThatACollectedTombstoneHid`, `TestReflectorRequestsARecordThatACollectedTombstoneHid`.
