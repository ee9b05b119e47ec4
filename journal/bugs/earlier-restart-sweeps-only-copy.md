# After an earlier restart of a reflector, a switch sweeps the only copy of an address

Found by an independent tester (a model). `test/bugs/recovery/earlier_restart_sweeps_only_copy.py` shows it.

- **Promise:** C18, and docs/protocol.md, Collection: a switch keeps a record "that fewer than two reflectors had".
- **Trigger:** reflector 2 restarts with its disk, and fails again before the next verification step, which is 150 s by default. The steps of [one lost disk](one-lost-disk-sweeps-only-copy.md) follow.
- **Expected:** switch 3 keeps the address.
- **Got:** it deletes it 2.3 s after the heal, and lacks it until the VM's switch returns.
- **Runs:** 3 of 3 fail. `--control`, without the first restart, passes 2 of 2. So does a run with a verification step between the two failures.
- **Cause:** at the first restart two reflectors have every record, so `recordLostSource` (internal/replication/replica/client_losses.go) sets `replicatedUntil` to its maximum. It returns early at each later restart while `hasLostSource` is set.
  Only a rise of `verifiedAt` clears that, which the absent reflector prevents. `mayBeOnlyCopy` then takes every later record for replicated.
- **0e3c786:** has it (1 run).

## Fix

Each restart judges the records that have arrived since the previous one. A first version kept them all, and [with them deleted addresses](reflector-restart-keeps-deleted-address.md). Tests: the script, and `TestRecordBetweenTwoRestartsIsKept`.
