# After a recovery from empty disks, a dead reflector blocks a restart with an intact disk

- **Promise:** C30, C31. While a reflector with an intact table is reachable, no single switch or other reflector delays a recovery beyond a stated bound (32.5 s in journal/waits.md).
- **Trigger:** three reflectors lose their disks while one switch is dead. They recover and serve. Then reflector-3 dies, and reflector-1 restarts with its own disk.
- **Expected:** the reflector serves within the bound.
- **Got:** not serving after 40 s, with source_awaited for reflector-3, while reflector-2 serves. The code has no bound: it ends at reflector-3's return or retire.
- **Runs:** 3 of 3 fail after the recovery began to wait for absent nodes. The released 0e3c786 passes, so it is a regression.
- **Control:** The switch runs. It passes.
- **Cause (by reading):** the unheard switch keeps verifiedAt equal to the floor for an hour, and the absent reflector keeps it there afterwards. So HasLostRecords stays true although the recovery has ended, and updateIntactness calls RequireMesh(true) regardless of hasIntactTable and of a flushed serving reflector. Every further reflector that restarts stops serving too.

## Fix

Found by an independent tester (a model). `test/bugs/recovery/dead_reflector_blocks_restart_after_restore.py` shows it.

A reflector that has flushed a serving one (`hasServingSource`) no longer waits for an absent reflector or switch beyond its skip. The serving one has ended those waits, and answers from the same records.
Nor does one whose own disk has served under the present floor wait for an absent reflector, although no other serves. Test: `TestDiskThatHasServedAtTheFloorSkipsAnAbsentReflector`.
