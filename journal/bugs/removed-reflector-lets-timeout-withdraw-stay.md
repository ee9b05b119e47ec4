# After a failed reflector is removed, an old timeout withdraws the stay that it acknowledged

Found by an independent tester (a model). `test/bugs/recovery/removed_reflector_lets_timeout_withdraw_stay.py` shows it.

- **Promise:** B4, C16, C18.
- **Trigger:** that of [the old timeout](old-timeout-withdraws-returned-vm.md), until reflector 1 has acknowledged the later stay alone. Reflector 1 then fails, and is removed from the `mesh` of reflector 2 before the switches reconnect. The VM's own switch stays cut off.
- **Expected:** the copy of switch 3 restores the address.
- **Got:** switch 3 loses the address as it reconnects, and lacks it for the remaining 12 s of the script.
- **Runs:** 3 of 3 fail. `--control`, which leaves reflector 1 in the mesh, passes (1 run).
- **Cause, from the code:** `hasTimedOut` (internal/replication/replica/server_timeouts.go) assumes that only a start loses a table. A removed reflector is neither awaited nor counted as a start.
- **Earlier builds, 1 run each:** 0e3c786 and e34e8ac pass, so this is a regression of 648a646, which replaced [the first fix](old-timeout-withdraws-only-copy.md).

## Fix

The removal of a reflector counts as the loss of a table, like a start. Test: the script.

**Cost:** after a removal too, a returning switch can [revive a timed-out address](reflector-restart-revives-timed-out-address.md) for one more timeout.
