# A configured VM that has migrated does not return when its file is deleted

Found by an independent tester (a model). `test/bugs/lifecycle/deleted_file_does_not_return_configured_vm.py` shows it.

- **Promise:** docs/hosts.md, Restarts: a VM of `vms` that has migrated "stays away, until it is attached again or its file is deleted".
- **Trigger:** a VM of `vms` migrates to another rack, and is detached there. Its file at the source is deleted, and that process restarts.
- **Expected:** the VM is `durable` at the source.
- **Got:** it is `superseded`, managed or not, although no other rack hosts it.
- **Runs:** 3 of 3. **Control** (`configured.stays` is deleted too): passes. 0e3c786 and 6e0661d pass.
- **Cause:** `configured.stays` is written at a start and at a reload, so it still has the stay that the migration has ended. `restoreStays` continues that one.
- **Fix:** a process writes `configured.stays` when it stops. A write per departure would cost the number of VMs each time. So if the file is deleted between a crash and the next start, the VM needs `vm activate`.
