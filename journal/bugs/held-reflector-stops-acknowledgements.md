# A reflector that waits for a rack stops every acknowledgement of a serving one

- **Promise:** C19, C29. While a reflector with an intact table is reachable, no other reflector delays an acknowledgement beyond a stated bound.
- **Trigger:** both reflectors recover from empty disks while switch-1, the only switch of rack 1, is dead. They serve. Then reflector-2 gets an old backup, which has a deleted VM of rack 1.
- **Expected:** reflector-1 goes on acknowledging the routes of other racks.
- **Got:** a new VM of rack 2 is not durable after 40 s. reflector-1 serves, and reflector-2 reports `rack_awaited`. By the code, that lasts an hour. In one further run, reflector-1 then restarted with its disk, and did not serve within 40 s either.
- **Runs:** 3 of 3 fail after the recovery began to wait for racks. The released 0e3c786 passes, so it is a regression.
- **Control:** reflector-2 restarts with its own disk. It passes.
- **Cause (by reading):** the unheard switch keeps reflector-1 unverified, so `MayLackOldRecords` holds on reflector-2 beside a serving reflector. `advanceDisk` commits nothing while a rack is awaited, so reflector-2 answers no Barrier. It is neither skipped nor failing, so `answerBarriers` waits for it.

## Fix

Found by an independent tester (a model). `test/bugs/recovery/held_reflector_stops_acknowledgements.py` shows it.

A reflector that has flushed a serving one holds neither its recovery nor its commits for a rack (`isRecoveryHeld`). Cost: it serves without the records that it has discarded until their rack announces them, as the other already does.
