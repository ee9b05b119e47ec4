# A rack that one start has omitted restarts the entries of `vms` that had left

Found by a tester (a model).

**Promise:** H26, B3.

**How it showed:** one entry is detached, and another migrates. The process starts without that rack, and then with it. The deleted VM is live again, and the address of the other returns to the former rack. The known issue says only that the rack's VMs are not connected.

**Cause:** `resolveDormantRecords` [archives](../dormant-racks.md) the records of departures too. `importConfiguredVMs` then begins a new location epoch for each entry, which outranks the move.

0.4 fails the script too, because it deletes the records. The code before 89e6f75a passes.

**Fix:** [nothing is archived any more](../dormant-racks.md), so the records of departures return with their rack. `TestStartWithoutRackKeepsDepartedVMAway` shows it too.

**Test:** `test/bugs/storage/omitted_rack_restarts_departed_vms.py`.
