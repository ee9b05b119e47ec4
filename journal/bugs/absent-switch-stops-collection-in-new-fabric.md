# In a new fabric, one switch that has not started stops collection, and aging after each reflector restart

**Promise:** C34 ("an absent switch does not stop that"), C33.

**Trigger:** the reflectors of a new fabric list a switch that has never run. VMs are created in another rack. The reflectors restart one at a time, with their disks.

**Expected:** a deleted unmanaged VM ages out within 1.25 × `address_timeout` + 2 s, and tombstones are collected.

**Got:** the address is live after 5 × `address_timeout`, and the tombstone is there after 3 × `tombstone_retention`. No table was lost, and no reflector is absent. By the code, both last until every reflector has run for an hour.

**Runs:** 3 of 3. Control (the switch has run once, and is then killed): 0 of 2.

**Cause:** `advanceVerification` (internal/replication/replica/server_retention.go) treats a new fabric as one that has lost its history, and waits for `hasHeardSwitches`. The hour counts from each process's start. `getHistoryLostAt` (internal/reflector/recovery.go) reports the time since which this process serves, so each restart also suspends the timeouts of every address learned before it (`hasLatestNumber`).

**Fix:** store when the history began, count the hour from then, and report that time.

**Same mistake:** after a real loss of history, each restart of a reflector extends the wait of K19; not run.

## Fix

Found by an independent tester (a model). A reflector with an unheard switch now starts a new history if every reflector is flushed, none was ever verified, and its table has nothing from before its start.
It sets the floor to one retention ago, which is the highest that the unheard switch can know, and is verified from then on. Its disk is then an ordinary one.
Until it has heard that switch, or restarts, it still reports a lost history, so earlier records neither time out nor are swept.

A first version did not require the other reflectors. Its floor could have passed that of a fabric whose verification had stopped during this reflector's absence, and made every table discard its records.

Cost: after the loss of every disk and the restart of every switch in reach, a switch that has been away for longer than the retention is behind. Before, its deleted addresses were served again.
After a real loss of history, the hour still counts from each process's start.

Tests: `test/bugs/recovery/absent-switch-stops-collection-in-new-fabric.py`. `TestCollectedAddressDoesNotReturnThroughEmptyReflectors` used to wait for the deleted address on the restarted switch, and now forbids it.
