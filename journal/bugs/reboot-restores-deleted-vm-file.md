# A reboot restores the deleted file of an inventory VM

- **Promise:** docs/hosts.md (Restarts): a detached VM of `vms` stays away until "its file is deleted".
- **Trigger:** The operator stops the rack process, deletes the VM's file in `ADMIN_SOCKET.vms`, and reboots the machine.
- **Expected:** The VM returns.
- **Got:** It stays away.
- **Runs:** 3 of 3 fail. `--control` passes.
- **Cause:** `openCopies` (internal/daemon/vmcopies.go) restores the copy, which only a start with the old runtime directory removes.
- **0e3c786 and 012c370:** 012c370 passes (1 run). 0e3c786 writes no such file.

Found by an independent tester (a model). `test/bugs/lifecycle/reboot_restores_deleted_vm_file.py` shows it.

**Fixed in 0.4** by [one store](../vm-store.md). It was open in 0.3, after [a failed attempt](redeployment-omits-inventory-vm.md#a-failed-attempt). A stopped process cannot see the deletion, and the reboot removes its trace.
