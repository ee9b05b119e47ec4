# A migration that overlaps the upgrade of the rack processes leaves its VM in no rack

- **Promise:** "VMs may move meanwhile, also between upgraded and old rack processes" (docs/operations.md: Upgrading from 0e3c786), and "one that is refused or interrupted leaves the VM in exactly one rack" (CHANGELOG.md). The documented exception is a killed command.
- **Trigger:** `vm migrate` runs during `restart --all`, which restarts the source and the destination in one batch. There is no fault.
- **Expected:** The VM is in one rack, at the latest after a repetition of the command.
- **Got:** The command fails with "did not return to rack 2, so attach it again" (connection refused, twice), and prints none of the VM's settings. A repetition gets "the rack does not host the VM". The guest has no network until it is attached again.
- **Runs:** 3 of 3, with 4, 10 and 14 of 32 continuously migrating guests lost. With 8 guests, 1 of 9. The command of 0e3c786 was not run.
- **Control:** passes 3 of 3. Every node starts with the new binary.
- **Cause:** `migrateFromOutdatedRack` (internal/cli/operatorcmd/vm_upgrade.go) holds the only copy of the VM after its detach, and tries each attach once. Both processes are back about 0.3 s later. `rolling_upgrade_keeps_every_vm.py` migrates only between the restarts of rack processes.

## Fix

The command repeats an attach that may have arrived, and the return to the source, for up to 10 s. After a lost response to the detach, it asks the source, and goes on with the settings that it has listed.
The error of a stopping process counts as no response. A final failure prints the attach request. Go test: `TestMigrationOutlastsRestartOfOutdatedProcesses`.

Found by an independent tester (a model). `test/bugs/operator/upgrade_loses_migrating_vm.py` shows it.
