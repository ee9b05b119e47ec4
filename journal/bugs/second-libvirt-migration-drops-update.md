# A second migration of a suspended guest drops its settings

Found by a tester (a model).

- **Symptom:** The last port had the metadata's settings.
- **Cause:** The guest sent no frame, so its port stayed inactive, and no rack had the address by which the next destination finds it.
- **Fix:** The end of the source's port activates the incoming one: [settings-of-incoming-ports.md](../settings-of-incoming-ports.md).
- **Tests:** `test/bugs/clients/second_libvirt_migration_drops_update.py`.
