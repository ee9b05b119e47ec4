# `config diff -i` omits a temporary limit

Found by an independent tester (a model). `test/bugs/operator/diff_omits_temporary_limit.py` shows it.

- **Promise:** O21.
- **Trigger:** `config apply FILE` lowers a switch's `broadcast_rate` from 2000 to 5.
- **Got:** `config diff -i` prints "No change." and exits 0.
- **Runs:** 2 of 2 fail. `--control` passes.
- **Cause, from the code:** `installContent` (internal/daemon/reload.go) copies the running limits into the settings before it compares them.
- **Earlier builds, 1 run each:** 9e7446b and 0e3c786 pass, so this is a regression.

## Fix

A node returns the limits that it would keep, as `temporary_limits`, and `config diff -i` lists them. Test: the script.
