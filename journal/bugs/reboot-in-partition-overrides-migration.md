# A reboot in a partition lets an old stay override a migration

Found by an independent tester (a model). `test/bugs/lifecycle/reboot_in_partition_overrides_migration.py` shows it.

- **Promise:** B3, C14.
- **Trigger:** a managed VM of the inventory migrates across a partition. The source's machine reboots, its rack process restarts once more, and the partition heals.
- **Got:** 20 s later both racks run the VM under the migration's sequence, and its address alternates. Without the further restart, the source yields.
- **Runs:** 2 of 2 fail. `--control` passes.
- **Cause, from the code:** the source's side rejects `oldestSequence` with its own old record, and `handleRejection` (internal/rack/versions.go) raises the revision to the present. The restart makes that `restoredRevision`, so `followsStayOf` takes the revived stay for the later one.
- **Earlier builds, 1 run each:** 9e7446b passes, so this is a regression. 0e3c786 fails.

**Fixed** by undoing [the change that caused it](redeployment-omits-inventory-vm.md#a-failed-attempt). Test: the script.
