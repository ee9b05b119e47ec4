# An unmanaged inventory VM that migrates back during the upgrade ends in no rack

- **Promise:** H6, and "VMs may move meanwhile" (docs/operations.md: Upgrading from 0e3c786).
- **Trigger:** An unmanaged VM of a rack's `vms` has migrated away. `vm migrate` returns it. Between that command's query of the destination and its attach, `restart` attaches its inactive placeholder there. The script pauses the source to get that order.
- **Expected:** The VM is durable in the destination.
- **Got:** Both commands exit 0, and no rack has the VM.
- **Runs:** 3 of 3. With a plain `restart --all` and no pause, 1 of 2 VMs whose migrations began at the first placeholder. The placeholder is new in 9dbbb27, so 0e3c786 does not have it.
- **Control:** passes 2 of 2. Every node starts with the new binary.
- **Cause:** The attach counts as a repetition of the placeholder's, so the port stays inactive. `activateRepeatedVM` (internal/cli/operatorcmd/vm_migration.go) decides from the earlier query, which found no port. The source commits the departure, and `detachInactiveVM` (internal/ops/operator/upgrade_vms.go) removes the only port.
- **Same mistake:** an orchestrator that calls `/v1/vm/attach` itself never activates, so its window is the whole restart. That lost the VM in 1 of 1 runs, without a pause.
- **Proposed fix:** make the placeholder differ from any real attach, so that this replaces it or fails. In `vm migrate`, read the port's state after the attach.

## Fix

A placeholder must differ from every real port. It now has the IP 255.255.255.255, so no attach counts as its repetition.
`vm attach`, `vm migrate` and `vm prepare` detach it and attach again, and restore it if that fails. A direct `/v1/vm/attach` is refused, also for a managed VM.

**Open (not reproduced):** the replacement takes separate calls. If the old process stops between them, the configured VM returns as [after a crash](upgrade-revives-migrated-inventory-vm.md).

Go test: `TestReturningVMReplacesPlaceholder`.

Found by an independent tester (a model). `test/bugs/operator/upgrade_loses_returning_inventory_vm.py` shows it.
