# One unreadable file of a store stops the acknowledgements of a fabric

Found by an independent tester (a model). `test/bugs/operator/unreadable_log_stops_acknowledgements.py` shows it.

- **Promise:** C24, if an unreadable file counts as corruption. C23 permits the result.
- **Trigger:** each sync and read of the write-ahead log fails with EIO on one of two running reflectors. The rest of its disk works.
- **Expected:** the reflector rewrites its store from memory, and the next VM is durable.
- **Got:** the VM is not durable after 20 s, although the other reflector is healthy. The reflector reports `disk_failing`. Its status and its logged errors name neither the file nor the remedy. Moving `format-2/` away ends the wait, without a restart.
- **Runs:** 2 of 2 fail. `--control`, in which only the syncs fail, passes.
- **Cause, from the code:** `classifyOpenError` (internal/sys/store/database.go) returns no `ErrCorrupt` for EIO, however often the reopening fails. That is the cost of [a fix](second-open-error-discards-intact-store.md). The other reflector waits for the connected one.
- **Earlier builds, 1 run each:** 9b0f4c1 and 0e3c786 pass: they replace the store after about 1 s. So this is a regression of 2da7027e.

**Fixed** in the healthy reflector: [one whose disk fails is no replica](k30-acknowledgements-lag-after-disk-stall.md). The other still waits for the operator, and its log names the remedy.
Its rewrite would set the old store aside before the new one is complete, which [lost acknowledged addresses](second-open-error-discards-intact-store.md).
