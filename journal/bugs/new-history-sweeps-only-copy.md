# In a new history, a switch sweeps the only copy of an acknowledged address

Found by an independent tester (a model).

**Promise:** C18.

**Trigger:** a configured switch has never run, and a managed VM's claim precedes the first start. Reflector 1 acknowledges the VM while reflector 2 is cut off.
The VM's switch fails, reflector 1 loses its disk, and switch 2 misses a collection.

**Expected:** switch 2 keeps the address. **Got:** it deletes it 1.5 s after it reconnects. No node has it until the VM's switch returns.

**Runs:** `test/bugs/recovery/new_history_sweeps_only_copy.py` fails 3 of 3 at 6e0661d, and 0 of 4 at its parent. `--control` passes.
The parent loses the address too in 4 of 7 runs if both reflectors start together.

**Cause:** `Client.getHistoryLostAt` returns zero if an answering feed is in `Import.everConfirmed`. Reflector 2 has held the table only as it was before the record arrived.
The bit stays set while that feed owes a pending change, and after `revokeConfirmations`.

**0e3c786:** does not have it (1 run).

**Fix:** `everConfirmed` is removed, because a lost address is worse than the deleted one that it swept.
