# A refused migration leaves the VM in no rack if its guest has raised its MTU

- **Promise:** H6.
- **Trigger:** A working `--tap` guest sets MTU 1500, which docs/hosts.md (MTU) describes as supported through ICMP. It is then migrated with `vm migrate`.
- **Expected:** The VM migrates, or returns to its rack.
- **Got:** "the VM is in no rack"; 0 of 10 pings are answered.
- **Runs:** 5 of 5 at 0e3c786.
- **Control:** The MTU stays 1390. Passes 3 of 3.
- **Cause:** The source is detached first, and the rollback is an ordinary attach (internal/cli/operatorcmd/vm_migration.go:45, 57). `CheckPortMTU` (internal/daemon/vmdevices.go:72) refuses both attaches.
- **Suggested fix:** Skip the MTU check for a rollback and a restore, or ask the destination before the detach.
- **Other places:** By reading: a restart makes such a VM `failed` (internal/daemon/vmfiles.go:182). An attach with a higher `sequence` detaches the running VM before the check (internal/daemon/vms.go:150).

## Fix

Found by an independent tester (a model).

The rollback is no longer an attach, but `/v1/vm/migration/abort`, which checks neither the MTU nor the admission. See [interrupted-migrate-loses-vm](interrupted-migrate-loses-vm.md).

Tests: `test/bugs/lifecycle/refused_migration_leaves_vm_in_no_rack.py`.
