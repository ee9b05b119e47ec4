# A reflector of 0e3c786 discards a store that this release has restored

- **Promise:** O5. docs/operations.md excludes a downgrade only "after step 3 has reached a rack process".
- **Trigger:** The new binary restores the backup of a reflector of 0e3c786, and the reflector starts as 0e3c786, as in the rollback of an upgrade.
- **Expected:** It serves the addresses.
- **Got:** `restore` exits 0. The reflector logs `store is corrupt: invalid metadata record`, renames the store, and serves without its addresses. The backup file is intact.
- **Runs:** 2 of 2 fail. `--control`, which restores with 0e3c786, passes.
- **Cause:** `markBackup` (internal/sys/backup/backup.go) commits `IsBackup`, for which `encodeMetadataValue` appends a 25th byte without a new store format. 0e3c786 requires 24 bytes.
- **0e3c786:** does not have it, and neither does 31b64c7. 84b3da6 added the byte.

Found by an independent tester (a model). `test/bugs/operator/previous_release_discards_restored_store.py` shows it.

**Fix:** the mark is the sidecar file `RESTORED`, which 0e3c786 ignores. Test: the script.
