# `config apply` reports an invalid TCP-MD5 key as applied

Found by an independent tester (a model). `test/bugs/gateway/invalid_key_is_reported_as_applied.py` shows it.

- **Promise:** O17.
- **Trigger:** the `key_file` of a running reflector gets a key of 100 bytes.
- **Expected:** that key is not reported as applied.
- **Got:** `config apply FILE` prints the error in a row with `APPLIED true`, and exits 0. `config apply -i` prints "applied and saved" without the error, and exits 0. `config diff -i` then still exits 1.
- **Runs:** 2 of 2 fail. `--control`, with a key of 80 bytes, passes.
- **Cause, from the code:** `listKeyChanges` (internal/daemon/reload.go) lists the key as a change without `NeedsRestart`, which counts as applied.
- **Earlier builds, 1 run each:** 9b0f4c1 and 0e3c786 pass, since they do not notice the key. This came with adfcd0cb.

## Fix

An unreadable key is no longer listed as a change, as in 0e3c786. It still defers each new prefix, and `config validate` and `restart` report it. Test: the script.
