# restore_accepts_format_1_directory

- **Promise:** O4.
- **Trigger:** `restore` into a data directory that has `format-1/`, as one of 83e89df has. The script renames a current store.
- **Expected:** A refusal, because the directory has a store.
- **Got:** Exit 0. The reflector then refuses to start, because both `format-1` and `format-2` exist.
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. The store is in `format-2/`.
- **Cause:** internal/sys/backup/backup.go:64 tests only for `format-2`.
- **Suggested fix:** Refuse any `format-*` entry, and take the directory's lock.
- **Same mistake:** The store of a later release.

## Fix

`restore` takes the lock of the data directory before it writes there, and refuses any `format-N`, by the listing that the store itself uses. So it also cannot disturb the snapshot of a running reflector. It costs nothing.

Found by an independent tester (a model). `test/bugs/operator/restore_accepts_format_1_directory.py` shows it.
