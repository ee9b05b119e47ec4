# After a reflector's removal, a copy brings back an address that has timed out

Found by an independent tester (a model). `test/bugs/recovery/reflector_removal_revives_timed_out_address.py` shows it.

- **Promise:** C21.
- **Trigger:** that of [the restart](reflector-restart-revives-timed-out-address.md), but reflector 2 stops and is removed from the `mesh`.
- **Expected:** the address stays withdrawn.
- **Got:** it is live again for about 8 s with an `address_timeout` of 6 s.
- **Runs:** 2 of 2 fail. `--control`, in which reflector 2 keeps running, passes.
- **Cause, from the code:** `hasTimedOut` (internal/replication/replica/server_timeouts.go) converts no copy after a removal. That is the stated cost of [a fix](removed-reflector-lets-timeout-withdraw-stay.md).
- **Earlier builds, 1 run each:** 9b0f4c1 passes, so this is a regression of c8368ea3. 0e3c786 fails too.

**Open.** The address times out again. The bug that the change fixed lost an acknowledged one.
