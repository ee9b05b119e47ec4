# After a reflector's restart with its disk, a switch keeps a deleted address

Found by an independent tester (a model). `test/bugs/recovery/reflector_restart_keeps_deleted_address.py` shows it.

- **Promise:** C21, C32. docs/protocol.md, Collection, keeps only a record "that fewer than two reflectors had".
- **Trigger:** reflector 2 restarts with its disk. Before the next verification step, both reflectors get a new VM, and switch 3 is cut off. The VM is deleted and collected, and the only switch of its rack fails before the heal.
- **Expected:** switch 3 sweeps the address after the heal.
- **Got:** it keeps the address for the 20 s observed, and reports no reason. By the code, that lasts until the rack is heard, or for an hour.
- **Runs:** 3 of 3 fail. `--control`, without the restart, passes 2 of 2.
- **Cause:** `Feed.mergeAddress` (internal/replication/replica/client_feeds.go) lowers `replicatedUntil` for every record after a restart, although both reflectors have it and no second restart follows. `mayBeOnlyCopy` then keeps it.
- **0e3c786:** passes, as does 9e7446b, so this is a regression of [that fix](earlier-restart-sweeps-only-copy.md).

## Fix

A record that arrives after one restart is judged only at the next, by the reflectors that have it then. Tests: the script, and `TestRecordBetweenTwoRestartsIsKept`.
