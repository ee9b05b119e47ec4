# After an activation on a read-only disk, `vm wait` fails for a durable VM

Found by an independent tester (a model). `test/bugs/lifecycle/unsaved_activation_fails_wait.py` shows it.

- **Promise:** H10, and docs/hosts.md (Restarts): a call fails and changes nothing if the directory is not writable.
- **Trigger:** `vm activate` of an active managed VM without a device, while the VM files are read-only.
- **Got:** the activation exits 0 without saving `confirmed_at`. Then `vm wait` exits 2 with the write error, although the VM is `durable`.
- **Runs:** 3 of 3 fail. `--control` passes.
- **Cause, from the code:** `saveActivation` (internal/daemon/vmfiles.go) does not write `confirmed_at` in advance. `changeVM` ignores the later write's error, and the next call repeats the write.
- **Earlier builds:** 9b0f4c1 (2 runs) and 0e3c786 (1 run, where the activation fails) pass, so this is a regression of 60973258.

## Fix

`saveActivation` writes `confirmed_at` in advance, so the call fails and changes nothing. Test: the script.
