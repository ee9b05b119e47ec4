# One switch that has never run stops collection and a restart of the reflectors, if one reflector started late

Found by an independent tester (a model).

**Promise:** C34 ("an absent switch does not stop that"), C30, O23 (nodes may start in any order).

**Trigger:** a new fabric lists one switch that is dead. The racks start first, with configured managed VMs. The second reflector starts after the first has acknowledged those, about 4 s later.
No reflector is absent afterwards, and no disk is lost. Then both reflectors restart with their intact disks, and one switch has missed one route.

**Expected:** tombstones are collected, and the restarted reflectors serve after about 3.3 s.

**Got:** a tombstone is still there after 8 × `tombstone_retention`. The restarted reflectors do not serve within 20 s, with `source_awaited` for the dead switch. By the code each lasts until the processes have run for an hour.

**Runs:** 3 of 3 exit 1. The control starts both reflectors together, and exits 0 (2 of 2).

**Cause:** `startNewHistory` (internal/replication/replica/server_retention.go) waits until every reflector is flushed. By then the table has records whose claim time, the rack's start, precedes each reflector's start.
`hasEarlierRecord` is set, so the table is never verified. The fix of `absent-switch-stops-collection-in-new-fabric` therefore depends on the order of the starts.
The wait after the restart is that of `dead_switch_blocks_intact_reflector`: `MayHaveMissedCollection` for an intact table that was never verified. Here it needs no dead reflector.

**0e3c786:** it does not collect either, but its restarted reflectors serve (1 run).

## Fix

A record now counts as earlier only if the disk had it, or a copy has added it. A rack has just confirmed a route, whatever its claim time is. The restart is repaired [separately](dead-switch-blocks-intact-reflector.md).

Cost: if such routes are older than the retention, the first floor makes the other reflectors discard them, and recover once more from the one that set it.
Not repaired: if every reflector restarts before the last is installed, and a switch has never run, collection starts only after an hour.

Tests: `test/bugs/recovery/late_reflector_leaves_fabric_unverified.py`, `TestOldRoutesStopNeitherRecoveryNorVerification`.

The expected failure `test/bugs/recovery/early_reflector_restart_stops_collection.py` shows what remains.
