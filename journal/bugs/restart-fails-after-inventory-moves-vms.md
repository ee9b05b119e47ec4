# `restart` fails after the inventory has moved VMs between rack processes

A lead of an independent tester (a model), which the fixer (a model) reproduced. `test/bugs/operator/restart_fails_after_inventory_moves_vms.py` shows it.

- **Promise:** B3.
- **Trigger:** the inventory lists VMs in another rack process. `config apply` and `restart --parallel 1` follow.
- **Got:** the first process never settles, the command exits 2, and six addresses stay duplicates (1 run).
- **Cause:** the process that had not restarted yet reclaimed its emulated VMs, although the orchestrator had moved them.
- **Fix:** once `config apply` has installed a file without a configured VM, that VM yields to a later stay. No order of the restarts would do for an exchange. Test: `TestUnlistedVMYieldsToLaterStay`.
- **Limit:** a file that is replaced without `config apply -i` has no such effect.
