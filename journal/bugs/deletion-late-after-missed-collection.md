# A switch that has missed a collection serves a deleted address for 1.5 s after its return

**Promise:** H13 ("at once"), C21. The script allows the 1 s of a move.

**Trigger:** a switch has no reflector while a managed VM is deleted and its tombstone is collected. It then reconnects.

**Expected:** it drops the address within 1 s of serving again.

**Got:** 1.5 s. Under load, the black-box check saw up to 3.1 s after the heal. C32's 5 s hold.

**Runs:** 3 of 3. Control (the tombstone is not collected): 0 of 2.

**Cause:** `isSweepDue` (internal/replication/replica/client_staging.go) waits `sweepDelay` for racks to advertise lost addresses again, even if the answering reflector is verified beyond the floor and so has lost none. docs/protocol.md (Collection) describes that wait; docs/guarantees.md lists no such limit.

**Fix:** sweep at once if `st.verifiedAt` exceeds the floor and the reflector has not lost its history.

## Fix

Found by an independent tester (a model). The switch sweeps at once if an answer is verified beyond the floor, each of its reflectors answers, and none has restarted, was removed or has lost its history since the table was last current.
Only a tombstone can then have removed the record.

The suggested condition alone was not taken: a reflector that has lost a record is verified again as soon as it has heard the last switch, before that one's racks have answered.
So the 1.5 s remain after a reflector's restart during the absence.

Test: `test/bugs/recovery/deletion-late-after-missed-collection.py`. No cost.
