# A dead switch blocks a reflector that is installed late

- **Promise:** C30, C31. While a reflector with an intact table is reachable, no single switch or other reflector delays a recovery beyond a stated bound (32.5 s in journal/waits.md).
- **Trigger:** a new fabric lists three reflectors and starts with two. More than tombstone_retention after the first VM, the third starts while one switch is dead or not installed yet.
- **Expected:** the reflector serves within the bound.
- **Got:** not serving after 40 s, with source_awaited for the switch, while two reflectors serve. By the code, the wait lasts an hour.
- **Runs:** 3 of 3 fail after the recovery began to wait for absent nodes. The released 0e3c786 passes, so it is a regression.
- **Control:** The switch runs. It passes.
- **Cause (by reading):** a configured reflector that has never run keeps verifiedAt and the floor at 0 everywhere, so hasVerifiedTable is false. recordCopy also counts the copies from a serving reflector, so MayHaveMissedCollection holds, and RequireSwitches waits for every switch. The wait protects nothing, since the other reflectors serve those records. The same wait follows for an hour after a recovery from empty disks with a dead switch, when one reflector gets an empty disk; and in a new fabric with an uninstalled switch, if the first reflector restarted before the second was installed.

## Fix

Found by an independent tester (a model). `test/bugs/recovery/dead_switch_blocks_late_reflector.py` shows it.

A reflector that has flushed a serving one (`hasServingSource`) no longer waits for an absent reflector or switch beyond its skip. The serving one has ended those waits, and answers from the same records.
