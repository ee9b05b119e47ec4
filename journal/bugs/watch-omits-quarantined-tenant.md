# A watcher of a quarantining reflector lacks that tenant

Found by a tester (a model).

- **Symptom:** 5 of 16 watchers never listed a durable VM, and `/v1/address` answered `null`.
- **Cause:** `CheckComplete` knew only of the recovery.
- **Fix:** It also fails for a quarantined tenant segment, and for a query of all. Commands and watchers prefer a reflector without a quarantine. A stream only reports it: refusing was rejected, because one record can make every reflector quarantine a tenant, which would then stop the watch of all others.
- **Tests:** `test/bugs/clients/watch_omits_quarantined_tenant.py`, `TestWatchReportsIncompleteReflectorAndMovesToDistantOne`.
