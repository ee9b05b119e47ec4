# A restart forgets the prepared migration of a configured VM

Found by an independent tester (a model). It has a low priority.

- **Promise:** H12, and docs/hosts.md (Operations in each state): a restart of the process changes nothing.
- **Trigger:** `vm prepare` of a VM of `vms`, and a restart of the source's process.
- **Expected:** `vm pause` succeeds.
- **Got:** It exits 2: "no migration of the VM from this rack is prepared".
- **Runs:** 3 of 3 fail. `--control`, which attaches the VM through the API, passes.
- **Cause:** `vmSnapshot.getFile` (internal/daemon/vmfiles.go) returns no file for a hosted VM without an attachment, so `to_rack` is not saved. By the code, neither is the revision of a cancellation, nor `departure_expired`.
- **0e3c786:** fails too.

## Fix

A configured VM gets a file at its first change. The file is marked, so that the VM still leaves when the configuration drops it.

Tests: `test/bugs/lifecycle/restart_forgets_prepare_of_configured_vm.py`, `TestRestartContinuesTheStaysOfConfiguredVMs`.
