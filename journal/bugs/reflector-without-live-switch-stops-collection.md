# In a new fabric, a reflector whose switches have never run stops collection and aging everywhere

Found by an independent tester (a model). A regression of 3dfbec5.

**Promise:** C34 ("an absent switch does not stop that"), C33.

**Trigger:** a new fabric has a reflector of which no switch has run, as in a site whose switches are not installed yet. The other reflectors hear all of their own switches. Every reflector runs.
For the second effect, one of the other reflectors then restarts with its intact disk.

**Expected:** tombstones are collected. A deleted unmanaged VM times out within 1.25 × `address_timeout` + 2 s, here 4.5 s.

**Got:** a tombstone is still there after 6 × `tombstone_retention`. After the restart, the address of a deleted VM from before it is live after 13.5 s. By the code both last until that reflector has run for an hour.

**Runs:** 3 of 3 exit 1. The control gives that reflector one live switch too, and exits 0 (2 of 2). 9aed66d, the parent of 3dfbec5, exits 0 with the trigger (1 run).

**Cause:** `startNewHistory` (internal/replication/replica/server_retention.go) now needs a flushed switch of the reflector's own, and is called only by a reflector with an unheard switch.
The one reflector with an unheard switch has flushed none. The others never call it, and wait for `hasMeshHeardSwitches`. So no table is verified, and each restart reports a lost history.
A switch that another reflector has flushed could count as evidence.

**0e3c786:** has it (1 run). The fix of `absent-switch-stops-collection-in-new-fabric` had removed it.

## Fix

A reflector that has heard all its switches is such evidence too. Tests: `test/bugs/recovery/reflector_without_live_switch_stops_collection.py`, `TestNewHistoryNeedsASwitchThatSomeReflectorHasHeard`.
