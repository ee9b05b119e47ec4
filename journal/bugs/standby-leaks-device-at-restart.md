# A migration within a rack leaks a device at a restart

Found by a tester (a model).

- **Symptom:** An interface was deleted while the process was down, and its `evpnN` stayed.
- **Cause:** A start removed only the orphans of failed VMs.
- **Fix:** It also removes that of the device which ends a migration.
- **Tests:** `test/bugs/clients/standby_leaks_device_at_restart.py`.
