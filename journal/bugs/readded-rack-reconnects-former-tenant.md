# A rack that reuses a retired ID reconnects a former tenant

**Promise:** S1, C21, O8. **Found** by a tester (a model), on real processes.

**Trigger:** a rack is retired while its rack process, which has another rack too, is down. One of its guests keeps its TAP device. The process returns with its rendered file, the VNI goes to another tenant, and `config apply` later adds a new rack with the same ID.

**How it showed:** that guest and the next tenant's exchange 20 of 20 datagrams in each direction. A VM without a device, which was started elsewhere and deleted, is live again.

**Cause:** `restorer.adoptRecords` restores every record of the ID if one device remains, which the guests of a retired rack may well have. See [the first fix](readded-rack-revives-deleted-vm.md).

0.4 passes the script, so this is a regression.

**Fix:** the retirement is in the process's file, and deletes the records; see [the decision](../dormant-racks.md). `TestReusedRackIDRestoresNoVM` shows it too.

**Test:** `test/bugs/storage/readded_rack_reconnects_former_tenant.py`.
