# A reboot of a rack's machine brings a migrated inventory VM back

- **Promise:** B3 ("even after restarts"); docs/hosts.md (Restarts): a VM of `vms` that has migrated "stays away". It affects only VMs of `vms`.
- **Trigger:** A VM of the inventory migrates from rack 1 to rack 2, whose process restarts later. The machine of rack 1 reboots, which the script represents by an empty runtime directory.
- **Expected:** The VM stays in rack 2.
- **Got:** Rack 1 takes the address, and the VM in rack 2 stays `superseded`. Without the restart of rack 2, the address alternates as a duplicate (1 run).
- **Runs:** 3 of 3 fail. `--control`, which keeps the runtime directory, passes.
- **Cause:** The VM files are in `ADMIN_SOCKET.vms`, and `getAdminPath` (internal/ops/deploy/nodes.go) puts that on the tmpfs `/run`. `RuntimeDirectoryPreserve` covers only a restart of the unit. The unit's `StateDirectory` is unused.
- **0e3c786:** has it (1 run).

Found by an independent tester (a model). `test/bugs/lifecycle/reboot_revives_migrated_inventory_vm.py` shows it.

## Fix

A configured VM outlives a reboot, so its state must too. Its files and `configured.stays` have synced copies in `FILE.vms`, beside the configuration file, which the unit may already write.
A start without `ADMIN_SOCKET.vms` restores that directory from them. A new key for a state directory would have made 0e3c786 reject the rendered file.

**Cost:** two `fsync` calls for each change of a configured VM. If the copy fails, the change takes effect with a warning in the log.

Tests: the script, `TestRebootKeepsOnlyFilesOfConfiguredVMs`.
