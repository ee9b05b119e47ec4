# A rack that reuses a retired ID revives deleted VMs

**Promise:** C21, O8. **Found** by a tester (a model), on real processes.

**Trigger:** a rack is retired while its rack process, which has another rack too, is down. Its VM is started elsewhere and later deleted. The process returns with its rendered file, and a new rack later gets the same ID.

**How it showed:** `config apply` exits 0, and the deleted VM is in the new rack and live on the reflectors. The rack announces it, so it does not time out.

**Cause:** `omitDormantRecords` keeps the records of a rack that the file lacks without a limit, and `Agent.Reconfigure` restores them. No command deletes them without restoring them first.

0.4 passes the script, so this is a regression.

**Not fixed.**

**Test:** `storage/readded_rack_revives_deleted_vm`.
