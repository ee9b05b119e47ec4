# A switch's record log withdraws a VM that was attached again

Found by a tester (a model). A regression of the [record log](../switch-record-log.md).

- **Promise:** B4, and B3: "an older location never overrides a newer one, even after restarts".
- **Trigger:** a VM that has never moved is detached and attached again in the same rack. A switch gets both changes. Within the life of that tombstone it restarts, and reaches only a reflector that has missed both.
- **Got:** the reflector had the VM in the right rack, as the switch had before its restart. Both now have it as deleted, until the partition heals. Without the log both keep the right rack.
- **Cause:** `logAddress` takes a tombstone, but no live record with mobility 0, and a new VM in the tombstone's rack has that mobility. So the log's last entry is not the record that the switch had.
  `raiseRecords` then replaces the reflector's live record by that tombstone, and sends it as a copy. By reading, an unmanaged VM that returns after a timeout has the same effect.
- **Fix:** a switch also logs a record that replaces a tombstone or a moved address in its table, or that supersedes a floor. Logging every record would write each whole table at a cold start.
- **That fix was incomplete,** because it asked the table what the log has. The tombstone stayed the last entry after a leave and a join, a fill, a lookup of a partial table and a collection.
  So it did after a timeout, whose successor has a claim 1 ns later, which is usually below the watermark. A floor also outlived a successor that had moved, and was sent as a copy.
- **Second fix:** the switch keeps the keys whose last entry is a tombstone or from its previous process, and logs every record that the table takes for one. The cost is a map entry per tombstone.
  When the set has doubled, the keys below the watermark leave it, each with an entry that cancels its tombstone. Any record that supersedes a floor overwrites it.
- **Remains:** a switch that has never had the second attach, because it was down or did not import the address, restores the tombstone. That is later than the reflector's record, a running switch has it too,
  and no node on that side can tell it from the deletion of a VM that stays deleted. The later record wins at the heal.

Tests: `core/record_log_withdraws_reattached_vm`, `core/record_log_withdraws_vm_after_rejoin`, and `internal/edge/recordlog_test.go`.
