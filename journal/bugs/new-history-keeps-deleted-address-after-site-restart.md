# In a new history, a switch keeps a deleted address if its reflectors have restarted

Found by an independent tester (a model).

**Promise:** C21, C32.

**Trigger:** that of `new-history-keeps-deleted-address.md`, with two sites. While the switch is cut off, its two reflectors restart one at a time, with their disks.

**Expected:** the switch drops the address within 5 s. **Got:** it has it after 15 s, and reports that it is settled. By the code, that lasts for up to an hour.

**Runs:** `test/bugs/recovery/new_history_keeps_deleted_address_after_site_restart.py` fails 3 of 3. `--control` passes.

**Cause:** a new incarnation clears `Import.everConfirmed`, also with an intact disk. The restarted reflectors relay the `HistoryLostAt` of the other site, so `postponeSweep` keeps the record.
Commit 6e0661d has removed this symptom from the known issues.

**0e3c786:** does not collect in this state. The script exits 2 there (1 run).

**Fixed** with [the bug itself](new-history-keeps-deleted-address.md).
