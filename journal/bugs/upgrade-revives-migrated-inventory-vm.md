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
The old process saves that port, and the new one takes it for a saved departure.
A detach after the restart alone would be too late, because the new process announces the VM at once.

At first only `restart` attached that port, so a crash of the old process still brought the VM back: `test/bugs/operator/early_upgrade_revives_inventory_vm.py`. `vm migrate -i` now attaches it as soon as the VM has left.

**Cost:** the old process lists the port until its upgrade, and refuses a `/v1/vm/attach` of that VM until the port is detached. The commands of this release replace it.

**Open:** the VM still returns if it was deleted ([except an unmanaged one by `vm detach -i`](canceled-return-revives-inventory-vm.md)), if it leaves in the moment of the restart, or if it left without `vm migrate -i` and the process starts without `restart -i`.
0e3c786 writes no file for a configured VM, whether that is present or has left, so both cases leave the same disk. Nor does the table tell them from a VM that the operator has just added to `vms`, or moved there.
`test/bugs/operator/upgrade_revives_deleted_inventory_vm.py` shows the deletion, by a direct call of the old process.
Yielding to the table would not fix it: the address of a deleted unmanaged VM stays in its rack until the timeout, as does that of a VM which must be hosted again.

Go tests: `TestMigratedConfiguredVMIsInactiveDuringUpgrade`, `TestConfiguredVMLeavesPlaceholderInOutdatedSource`, `TestSavedPlaceholderKeepsConfiguredVMAway`.

Found by an independent tester (a model). `test/bugs/operator/upgrade_revives_migrated_inventory_vm.py` shows it.
