# A redeployment omits an inventory VM that has once migrated

- **Promise:** docs/deployment.md: a rack hosts the VMs of its `vms`. docs/hosts.md describes `FILE.vms` only for a reboot.
- **Trigger:** A VM of `vms` migrates from rack 1 to rack 2. Every node stops, the runtime and state directories are deleted, and the inventory is rendered and started again.
- **Expected:** The VM is in rack 1.
- **Got:** No rack hosts it. `deploy ready --settled` and `config diff` exit 0, and the log does not mention the restored files. A reboot of both rack machines also leaves the VM in no rack, while its address still points to rack 2 (1 run).
- **Runs:** 3 of 3 fail. `--control` passes.
- **Cause:** `openCopies` (internal/daemon/vmcopies.go) restores the detachment from the configuration directory. The destination keeps no copy, because the VM is not in its configuration.
- **0e3c786 and 012c370:** Neither has it (1 run each).

Found by an independent tester (a model). `test/bugs/lifecycle/redeployment_omits_inventory_vm.py` shows it.

**Fixed in 0.4** by [one store](../vm-store.md). It was open in 0.3. A rack process cannot tell this from a reboot, after which the VM must stay away. The copies were kept, because an older location that wins is worse.

## A failed attempt

The disk excluded no VM after a reboot. Each continued an old stay, which only a later stay in the fabric superseded. This script and `reboot_restores_deleted_vm_file.py` passed.
An independent tester (a model) then showed five worse bugs, because the fabric need not have that later stay at the reboot. The change was undone, and their scripts pass:
[a cold migration](reboot-during-cold-migration-duplicates-vm.md), [a partition](reboot-in-partition-overrides-migration.md), [an edited VM](power-loss-revives-edited-inventory-vm.md),
[a stopped rack](reboot-supersedes-vm-of-stopped-rack.md) and [a deleted VM](reboot-revives-deleted-owner-of-reused-ip.md).

| other option | why not |
|---|---|
| no file: each VM without a record of this boot yields | a VM that the inventory moves to a new rack process would yield to the stay that it replaces, and end in no rack |
| the configuration's modification time dates the stay | any `config apply` after a migration would make the old rack win |
| a superseded VM claims its address once that has timed out | it would also take the address of a rack that is only cut off, and undo a deletion |
