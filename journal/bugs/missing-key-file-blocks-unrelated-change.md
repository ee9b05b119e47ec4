# A missing `key_file` blocks a change that needs no restart

Found by an independent tester (a model). `test/bugs/gateway/missing_key_file_blocks_unrelated_change.py` shows it.

- **Promise:** O17, O20.
- **Trigger:** the `key_file` of a running reflector is missing, and the operator removes a prefix from `allow`.
- **Expected:** the change is applied, with exit status 0.
- **Got:** `config apply FILE` applies nothing. `config apply -i` applies it, exits 1 and advises `evpn restart`, which refuses the missing file.
- **Runs:** 2 of 2 fail. `--control`, with the file, passes.
- **Cause, from the code:** `listKeyChanges` (internal/daemon/reload.go) reports [an unreadable key](invalid-key-file-hides-replaced-md5-key.md) as a change that needs a restart, so `loadFile` refuses every change.
- **Earlier builds, 1 run each:** 9b0f4c1 and 0e3c786 pass, so this is a regression of 35269803.

## Fix

An unreadable key defers only new prefixes, and needs no restart. Test: the script.
