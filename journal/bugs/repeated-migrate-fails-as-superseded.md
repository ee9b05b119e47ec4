# An interrupted migration cannot be repeated

Found by a tester (a model).

- **Symptom:** From 1.5 s after the interruption, the command failed with `superseded`, and the source kept a port.
- **Cause:** The VM returned although the destination had announced it, and `BeginMigration` ignored the migration of a returned VM.
- **Fix:** [The source owns an open migration](../open-migrations.md), and asks the table first. `Migration.Move` also succeeds if the source has ended the migration, and the destination runs the VM.
- **Tests:** `test/bugs/clients/repeated_migrate_fails_as_superseded.py`, `TestInterruptedMigrationModel`.
