# The upgrade brings a migrated inventory VM back in its old rack

- **Promise:** B3, "VMs may move meanwhile" (docs/operations.md: Upgrading from 0e3c786), and "A VM of the configuration's `vms` that has been detached or migrated stays away" (docs/hosts.md).
- **Trigger:** A VM under a rack's `vms` is migrated with the new `vm migrate` during step 3, while its rack process still runs 0e3c786. There is no fault.
- **Expected:** The VM stays in its new rack.
- **Got:** `restart --all` exits 0. The upgraded source hosts the VM again as `durable`, and rr-1 has it there in 50 to 60 of 60 samples over 6 s. It then alternates as a duplicate.
- **Runs:** 3 of 3. 0e3c786 has the same effect at each restart: see [the earlier bug](restart-revives-migrated-inventory-vm.md), whose fix does not cover the upgrade.
- **Control:** passes 2 of 2. Every node starts with the new binary.
- **Cause:** `migrateFromOutdatedRack` (internal/cli/operatorcmd/vm_upgrade.go) detaches the VM from a process that saves no departure. The new process finds no file, and inserts each configured VM as a new arrival. A VM that left before the upgrade has no file either.

## Fix

Before it restarts an old rack process, `restart` attaches an inactive port for each VM of its `vms` that it lacks and that a reflector has in another rack.
The old process saves that port, and the new one restores it in the place of the configured VM. `restart` then detaches it, which saves the departure.
A detach after the restart alone would be too late, because the new process announces the VM at once.

**Open:** the old process has saved nothing if it crashes, if the VM leaves in the moment of the restart, or if the VM was deleted. The VM then returns, as at each restart of 0e3c786.
The new process could tell only from the table, and must start without one. `test/bugs/operator/early_upgrade_revives_inventory_vm.py` shows the crash.

Go test: `TestMigratedConfiguredVMIsInactiveDuringUpgrade`.

Found by an independent tester (a model). `test/bugs/operator/upgrade_revives_migrated_inventory_vm.py` shows it.
