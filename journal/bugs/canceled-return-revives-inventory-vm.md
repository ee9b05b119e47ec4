# A canceled return removes the placeholder of a migrated inventory VM

- **Promise:** B3; README.md excludes only a VM "that has left without `vm migrate -i`".
- **Trigger:** A VM of `vms` leaves a rack process of 0e3c786 with `vm migrate -i`. Its return is prepared, and canceled as docs/hosts.md describes. The process then starts as this release, outside `evpn restart -i`.
- **Expected:** The VM stays only in its new rack.
- **Got:** Both racks host it, and `duplicates` exits 1.
- **Runs:** 2 of 2 fail. `--control`, which prepares no return, passes.
- **Cause:** `attachOverPlaceholder` (internal/cli/operatorcmd/vm_upgrade.go) replaces the placeholder with the prepared port. `vm detach` of that port attaches no new placeholder. docs/operations.md does advise to use only `vm migrate -i` on such a VM.
- **0e3c786:** not run, because it has no placeholder. 31b64c7 has it.

Found by an independent tester (a model). `test/bugs/operator/canceled_return_revives_inventory_vm.py` shows it.

**Fix:** `vm detach -i` leaves a placeholder in a process of 0e3c786, as `vm migrate -i` does, unless it detaches one.

**Not covered:** a detach without the inventory, and the deletion of an active managed VM, whose pending withdrawal that process would discard at the attach.

Tests: the script, `TestDetachOfConfiguredVMLeavesPlaceholderInOutdatedProcess`.
