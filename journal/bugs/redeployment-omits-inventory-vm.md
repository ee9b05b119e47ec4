# A redeployment omits an inventory VM that has once migrated

- **Promise:** docs/deployment.md: a rack hosts the VMs of its `vms`. docs/hosts.md describes `FILE.vms` only for a reboot.
- **Trigger:** A VM of `vms` migrates from rack 1 to rack 2. Every node stops, the runtime and state directories are deleted, and the inventory is rendered and started again.
- **Expected:** The VM is in rack 1.
- **Got:** No rack hosts it. `deploy ready --settled` and `config diff` exit 0, and the log does not mention the restored files. A reboot of both rack machines also leaves the VM in no rack, while its address still points to rack 2 (1 run).
- **Runs:** 3 of 3 fail. `--control` passes.
- **Cause:** `openCopies` (internal/daemon/vmcopies.go) restores the detachment from the configuration directory. The destination keeps no copy, because the VM is not in its configuration.
- **0e3c786 and 012c370:** Neither has it (1 run each).

Found by an independent tester (a model). `test/bugs/operator/redeployment_omits_inventory_vm.py` shows it.

## Fix

**Rule:** the disk excludes no VM after a reboot. A VM of `vms` that an earlier start has hosted continues an old stay, and only a later stay in the fabric supersedes it.
So the table tells a reboot from a redeployment. `FILE.vms` now has one file, with the version of each active VM, and none for the others, which take the lowest version.
The copies of single VM files, their `fsync` calls and the restore of the directory are gone. A copy from 9e7446b gives its VM the lowest version, and is removed.
An attach now replaces a superseded VM of `vms`, or it could not migrate back.

| other option | why not |
|---|---|
| no file: each VM without a record of this boot yields | a VM that the inventory moves to a new rack process would yield to the stay that it replaces, and end in no rack |
| the configuration's modification time dates the stay | any `config apply` after a migration would make the old rack win |
| a superseded VM claims its address once that has timed out | it would also take the address of a rack that is only cut off, and undo a deletion |

**Cost:** a reboot returns a detached VM, as in 0e3c786, and an unmanaged one whose new rack is down for longer than `address_timeout`.
If the machine of the new rack has rebooted too, the VM has ended there like any attached one. While the fabric has that stay, the VM is `superseded` and needs `vm activate`.

Tests: the script, `test/bugs/operator/reboots_keep_one_stay_of_inventory_vm.py`, `TestConfiguredVMYieldsOnlyToLaterStayAfterReboot`.
