# The deletion of the old TAP device fails a migration within a rack

Found by a tester (a model).

- **Symptom:** The VM became `failed`, and lost its new device.
- **Cause:** The read error failed the VM before the periodic check could complete the migration.
- **Fix:** With a standby, a read error runs that check first.
- **Tests:** `test/bugs/clients/old_tap_deletion_fails_vm.py`.
