# `config apply` removes a rack with a TAP device if its rack process is removed too

- **Promise:** O18.
- **Trigger:** A rack has only an inactive guest, as the destination of a migration has, so `show mac --rack` is empty. The inventory drops the rack together with its rack process, and is applied.
- **Expected:** Exit status 1, as if the rack process had kept another rack.
- **Got:** Exit status 0. The switches drop the links. `vm activate` then succeeds, and the guest has no traffic.
- **Runs:** 2 of 2 fail. `--control` passes.
- **Cause:** Only `checkRackLink` (internal/ops/operator/apply_checks.go) looks for TAP devices, and it asks only the rack processes of the new inventory. `checkUnlistedRack` looks only for addresses.
- **0e3c786:** It has the bug (1 run).

Found by an independent tester (a model). `test/bugs/operator/apply_removes_rack_with_inactive_guest.py` shows it.

## Fix

For each working link whose rack leaves its process, the command asks that process for its VMs, at the endpoint in the switch's running configuration. Without an answer it refuses.
Tests: the script, and `TestRolloutAsksRackProcessThatLeavesInventory`. Cost: a running rack process that the operator cannot reach must be stopped before its racks are removed, also with `--skip-unreachable`.
