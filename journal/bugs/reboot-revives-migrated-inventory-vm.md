# A reboot of a rack's machine brings a migrated inventory VM back

- **Promise:** B3 ("even after restarts"); docs/hosts.md (Restarts): a VM of `vms` that has migrated "stays away". It affects only VMs of `vms`.
- **Trigger:** A VM of the inventory migrates from rack 1 to rack 2, whose process restarts later. The machine of rack 1 reboots, which the script represents by an empty runtime directory.
- **Expected:** The VM stays in rack 2.
- **Got:** Rack 1 takes the address, and the VM in rack 2 stays `superseded`. Without the restart of rack 2, the address alternates as a duplicate (1 run).
- **Runs:** 3 of 3 fail. `--control`, which keeps the runtime directory, passes.
- **Cause:** The VM files are in `ADMIN_SOCKET.vms`, and `getAdminPath` (internal/deploy/nodes.go) puts that on the tmpfs `/run`. `RuntimeDirectoryPreserve` covers only a restart of the unit. The unit's `StateDirectory` is unused.
- **0e3c786:** has it (1 run).

Found by an independent tester (a model). `test/bugs/operator/reboot_revives_migrated_inventory_vm.py` shows it.

## Fix

After a reboot, a configured VM [continues an old stay](redeployment-omits-inventory-vm.md) from `FILE.vms`, beside the configuration file, which the unit may already write.
A new key for a state directory would have made 0e3c786 reject the rendered file.

A first fix restored synced copies of all files of the configured VMs. It omitted VMs from a redeployment, and [restored deleted files](reboot-restores-deleted-vm-file.md).

Tests: the script, `TestConfiguredVMYieldsOnlyToLaterStayAfterReboot`.
