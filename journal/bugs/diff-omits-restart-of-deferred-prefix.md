# `config diff` shows no restart for a deferred prefix of `allow`

- **Found by:** an independent tester (a model).
- **Promise:** O17, O20; `config apply` says that `config diff` lists the changes that need a restart.
- **How it shows:** After the content of a `key_file` is replaced, a new prefix of `allow` has `NEEDS_RESTART` false, but `config apply` does not apply it. The row of the key is right. With another path in `key_file`, both rows are right.
- **Cause:** `config.ListChanges` derives the column from `Reflector.MergeReloadable`. Only `mergeReloadable` in `internal/daemon/reload.go` compares the contents.
- **Release:** 0e3c786 does not have it, because it applies the prefix. cbcec3f3 defers it.

Test: `test/bugs/gateway/diff_omits_restart_of_deferred_prefix.py`.

## Fix

`listChanges` takes the column of `allow` from `mergeReloadable`. Test: the script.
