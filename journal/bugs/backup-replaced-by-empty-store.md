# backup_replaced_by_empty_store

- **Promise:** O3.
- **Trigger:** Two reflectors are added to a fabric of one and started, as in "Add replacements". `backup` runs before `config apply`.
- **Expected:** A complete backup, or an error that keeps the existing file.
- **Got:** Exit 0, and the good file is replaced by one with 0 of 10 addresses: 24 of 36 backups. K18 has the empty table, but not the loss of a backup.
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. `config apply` runs first.
- **Cause:** internal/daemon/backup.go:21 checks only `IsServing`, although the reflector reports `source_skipped` for every switch. internal/ops/operator/source.go, `SelectSource`, takes the first answer with a majority, which the new reflectors form alone.
- **Suggested fix:** Refuse a backup from a reflector that started empty and has skipped sources. Select the largest table among reflectors without `disk_failing`.
- **Same mistake:** `backup` also selects a reflector with a full disk, and failed 2 of 6 times beside two healthy ones. `locate`, `forget`, `trace` and `drain` use `SelectSource`.

## Fix

The new reflectors have skipped the old one and hear no switch, so they refuse; see [the rule](backup-omits-durable-addresses.md). The command asks the reflector with the most addresses
first. `SelectSource`, which `locate`, `forget` and `trace` use, no longer takes the first answer if its table is empty. Cost: on a fabric without addresses, a query waits for every reflector.

Found by an independent tester (a model). `test/bugs/operator/backup_replaced_by_empty_store.py` shows it.
