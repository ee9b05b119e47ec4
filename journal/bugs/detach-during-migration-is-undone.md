# A confirmed detach is undone by an open migration

Found by a tester (a model).

- **Symptom:** `vm detach --missing-ok` succeeded in both racks after `migration/begin`. The VM returned 1.5 s later, and answered pings.
- **Cause:** `detachVM` took a VM with an offer for an unknown one.
- **Fix:** [The source owns an open migration](../open-migrations.md), and a detach by MAC or by name ends that, withdraws the address and releases the device. A detach at the source of an open migration therefore succeeds where it was an error.
- **Tests:** `test/bugs/clients/detach_during_migration_is_undone.py`, `TestInterruptedMigrationModel`, `TestEveryOperationInEveryVMState`.
