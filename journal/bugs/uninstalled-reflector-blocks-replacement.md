# A reflector that is not installed yet blocks the replacement of another's disk

- **Promise:** C30, C31. While a reflector with an intact table is reachable, no single switch or other reflector delays a recovery beyond a stated bound (32.5 s in journal/waits.md).
- **Trigger:** a new fabric lists three reflectors and runs two. Every switch runs. More than tombstone_retention after the first VM, reflector-1 restarts with an empty disk.
- **Expected:** the reflector serves within the bound.
- **Got:** not serving after 40 s, with source_awaited for reflector-3, while reflector-2 serves with an intact table. By the code, the wait lasts an hour.
- **Runs:** 3 of 3 fail after the recovery began to wait for absent nodes. The released 0e3c786 passes, so it is a regression.
- **Control:** reflector-3 has run, and is dead. It passes.
- **Cause (by reading):** as in dead_switch_blocks_late_reflector.md. Here the second clause of Tracker.lacksRequiredSwitch holds: reflector-2's answer is partial, because it omits reflector-3.

## Fix

Found by an independent tester (a model). `test/bugs/recovery/uninstalled_reflector_blocks_replacement.py` shows it.

A reflector that has flushed a serving one (`hasServingSource`) no longer waits for an absent reflector or switch beyond its skip. The serving one has ended those waits, and answers from the same records.
