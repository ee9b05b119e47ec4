# A redeployment omits an inventory VM that has once migrated

- **Promise:** docs/deployment.md: a rack hosts the VMs of its `vms`. docs/hosts.md describes `FILE.vms` only for a reboot.
- **Trigger:** A VM of `vms` migrates from rack 1 to rack 2. Every node stops, the runtime and state directories are deleted, and the inventory is rendered and started again.
- **Expected:** The VM is in rack 1.
- **Got:** No rack hosts it. `deploy ready --settled` and `config diff` exit 0, and the log does not mention the restored files. A reboot of both rack machines also leaves the VM in no rack, while its address still points to rack 2 (1 run).
- **Runs:** 3 of 3 fail. `--control` passes.
- **Cause:** `openCopies` (internal/daemon/vmcopies.go) restores the detachment from the configuration directory. The destination keeps no copy, because the VM is not in its configuration.
- **0e3c786 and 012c370:** Neither has it (1 run each).

Found by an independent tester (a model). `test/bugs/operator/redeployment_omits_inventory_vm.py` shows it.

**Open, and not attempted.** A rack process cannot tell this from a reboot, after which the VM must stay away. The copies were kept, because an older location that wins is worse.
