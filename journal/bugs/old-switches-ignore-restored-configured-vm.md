# Switches of 0e3c786 do not learn a restored, unmanaged VM of the configuration

Found by an independent tester (a model). `test/bugs/operator/old_switches_ignore_restored_configured_vm.py` shows it.

- **Promise:** H12, and docs/operations.md, Upgrading: while every switch of an upgraded rack runs 0e3c786, only a managed VM is refused, and "other VMs keep their traffic".
- **Trigger:** a rack process with an unmanaged VM in `vms` starts early with the new binary. It is then down for longer than `address_timeout`, and starts again.
- **Expected:** the address is learned again.
- **Got:** the VM has no address for all 25 s observed.
- **Runs:** 3 of 3. **Control** (`configured.stays` is deleted): passes. 0e3c786 and 6e0661d pass.
- **Probable cause:** `RestoreStay` makes the VM `isUnverified`, so it dates no frame and answers no probe until it has a notice or a verdict. A switch of 0e3c786 sends no notice.
- **Fix:** a probe ends that state while the rack has links only to switches of 0e3c786.
