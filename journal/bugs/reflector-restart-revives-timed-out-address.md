# After a reflector's restart, a switch's copy brings back an address that has timed out

Found by an independent tester (a model). `test/bugs/recovery/reflector_restart_revives_timed_out_address.py` shows it.

- **Promise:** C21. The README lists this only while a reflector is absent.
- **Trigger:** that of [the absent reflector](absent-reflector-revives-timed-out-address.md), but reflector 2 restarts at once with its disk. It has served for 4 s when switch 3 returns.
- **Expected:** the address stays withdrawn.
- **Got:** it is live again for 7.5 s with an `address_timeout` of 6 s.
- **Runs:** 3 of 3 fail. `--control`, without that restart, passes (1 run).
- **Cause, from the code:** `hasTimedOut` (internal/replication/replica/server_timeouts.go) converts no copy if any reflector has started since the timeout, even with an intact disk.
- **Earlier builds, 1 run each:** 0e3c786 and e34e8ac fail too, so this is no regression.

**Open.** A reflector cannot tell an intact disk from an old one. Converting the copy after a restart [lost an acknowledged address](old-timeout-withdraws-only-copy.md), which is worse.
