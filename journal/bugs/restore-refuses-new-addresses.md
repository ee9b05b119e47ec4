# `restore` on new addresses advises deleting a file that does not exist

- **Promise:** O5.
- **Trigger:** The machines of a fabric without a name are replaced by ones with other addresses, and the backup is restored.
- **Expected:** The refusal, which is documented, gives a step that works.
- **Got:** It says to delete `backup.tmp/format-2/FABRIC`, which the command has already removed. No flag overrides the check.
- **Runs:** 3 of 3 fail. `--control`, which gives the fabric a name, passes.
- **Cause:** `Restore` (internal/sys/backup/backup.go) passes on the error of `checkStore` (internal/sys/store/identity.go) for its staging directory.
- **0e3c786:** has it (1 run).

Found by an independent tester (a model). `test/bugs/operator/restore_refuses_new_addresses.py` shows it.

**Fix:** the refusal says to restore with the former configuration, and names the file within `data_dir`. Test: `TestRefusalOfAnotherFabricNamesNoTemporaryFile`.
