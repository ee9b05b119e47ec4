# While a reflector is down, a switch's copy brings back an address that has timed out

Found by an independent tester (a model). `test/bugs/recovery/absent_reflector_revives_timed_out_address.py` shows it.

- **Promise:** C21.
- **Trigger:** the reflectors restart from old disks, and only the cut-off switch 3 keeps the last number of a managed VM. Its rack has failed, and the lower number times out. Reflector 2 then fails, and switch 3 returns.
- **Expected:** the address stays withdrawn.
- **Got:** it is live again for 8 s with an `address_timeout` of 6 s, until it times out a second time.
- **Runs:** 3 of 3 fail. `--control`, with reflector 2 running, passes (1 run).
- **Cause:** `hasTimedOut` (internal/replication/replica/server_timeouts.go) converts no copy while any reflector is absent. The copy is merged as live, and is not examined again.
- **0e3c786:** has it. 9e7446b passes 2 of 2, so [that condition](old-timeout-withdraws-returned-vm.md) has brought back a part of [the earlier bug](timeout-misses-number-on-absent-switch.md).

**Open.** 9e7446b converted the copy beside an absent reflector, and so [withdrew an acknowledged stay](old-timeout-withdraws-returned-vm.md). A record does [not always](old-timeout-withdraws-only-copy.md) show that it is a later stay, and a lost address is the greater harm.
