# With one reflector and one switch that have never run, a restart with an intact disk stops the fabric

Found by an independent tester (a model).

**Promise:** C30, C31, C32, B3; docs/guarantees.md 4, which has the wait for every switch only "when every disk is lost or older than a collection".

**Trigger:** one configured reflector and one configured switch are dead from the fabric's first start. Some address is older than `tombstone_retention`.
The live reflectors restart with their intact disks, and each requests a copy of one bucket: here a switch has missed one route. With several reflectors, it suffices that they crash at different times under load.

**Expected:** the reflector skips both nodes and serves after about 3.3 s.

**Got:** it is not serving after 35 s, with `source_awaited` for both. No VM is acknowledged, no join completes, and no restarted switch serves. By the code that lasts for an hour, which each restart begins again.

**Runs:** 4 of 4 exit 1. The control, in which both nodes have run for 2 s before they die, exits 0 (2 of 2). Random faults under load reached it in 2 of 3 runs, with 3 and 4 configured reflectors.

**Cause:** a table is verified only after every configured reflector has been flushed, so `verifiedAt` and the floor stay zero. `MayHaveMissedCollection` (internal/replication/replica/server_retention.go) then takes any copied record
that is older than the retention for a possibly collected one, even if the own disk has the same record. `holdRecovery` (internal/reflector/suspects.go) calls `RequireSwitches` without regard to `hasIntactTable`.
No collection can have happened: the absent reflector prevents it, and the disk has served with floor zero (`servedFloor`).

**0e3c786:** does not have it (2 of 2 exit 0).

## Fix

A table that descends from one that has served under the present floor (`hasRecoveredAtFloor`) waits for no switch beyond its skip, as it already did for no reflector.

Tests: `test/bugs/recovery/dead_switch_blocks_intact_reflector.py`, `TestIntactTableThatWasNeverVerifiedSkipsADeadSwitch`.
