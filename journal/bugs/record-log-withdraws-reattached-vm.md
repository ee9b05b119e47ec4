# A switch's record log withdraws a VM that was attached again

Found by a tester (a model). A regression of the [record log](../switch-record-log.md).

- **Promise:** B4, and B3: "an older location never overrides a newer one, even after restarts".
- **Trigger:** a VM that has never moved is detached and attached again in the same rack. A switch gets both changes. Within the life of that tombstone it restarts, and reaches only a reflector that has missed both.
- **Got:** the reflector had the VM in the right rack, as the switch had before its restart. Both now have it as deleted, until the partition heals. Without the log both keep the right rack.
- **Cause:** `logAddress` takes a tombstone, but no live record with mobility 0, and a new VM in the tombstone's rack has that mobility. So the log's last entry is not the record that the switch had.
  `raiseRecords` then replaces the reflector's live record by that tombstone, and sends it as a copy. By reading, an unmanaged VM that returns after a timeout has the same effect.
- **Fix:** a switch also logs a record that replaces a tombstone or a moved address in its table, or that supersedes a floor. Logging every record would write each whole table at a cold start.
- **Remains,** by reading: a switch that has left the tenant segment after the deletion, and joins it again in the same process, keeps the tombstone as its last entry. So does one that never hears of the second attach.

Tests: `core/record_log_withdraws_reattached_vm`, `edge.TestSwitchLogsTheSuccessorOfADeletion`.
