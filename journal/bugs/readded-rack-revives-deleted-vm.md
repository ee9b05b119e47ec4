# A rack that reuses a retired ID revives deleted VMs

**Promise:** C21, O8. **Found** by a tester (a model), on real processes.

**Trigger:** a rack is retired while its rack process, which has another rack too, is down. Its VM is started elsewhere and later deleted. The process returns with its rendered file, and a new rack later gets the same ID.

**How it showed:** `config apply` exits 0, and the deleted VM is in the new rack and live on the reflectors. The rack announces it, so it does not time out.

**Cause:** `omitDormantRecords` keeps the records of a rack that the file lacks without a limit, and `Agent.Reconfigure` restores them. No command deletes them without restoring them first.

0.4 passes the script, so this is a regression.

**Fix:** a reload that adds a rack restores its stored VMs only if one of them still has its device, and otherwise deletes them. Deleting them at an earlier `config apply` was not possible: one without changes only compares. A start with the rack still restores them, as it does for a retired rack whose file was never changed. That fix leaked, and [another rule](../dormant-racks.md) has replaced it.

**Tests:** `storage/readded_rack_revives_deleted_vm`, `TestStartWithoutRackKeepsItsVMs`.
