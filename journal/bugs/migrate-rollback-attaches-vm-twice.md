# The rollback of `vm migrate` revives an old location when two migrations race

- **Promise:** B3, B8, C14.
- **Trigger:** `vm migrate` moves a managed VM without a device from rack 1 to 2, and waits for a paused switch of rack 2. Rack 2 already lists the VM, so a second migration moves it to rack 3.
- **Expected:** Only rack 3 hosts the VM.
- **Got:** The first command prints "the VM stays in rack 1". Racks 1 and 3 both host it, and the address alternates: 10 to 95 of 100 samples over 10 s do not have rack 3.
- **Runs:** 5 of 5 at 0e3c786.
- **Control:** The second migration waits for the first command. Passes 3 of 3.
- **Cause:** `attachVM` returns `ErrUnknownVM` from its admission poll after a successful attach (internal/daemon/vms.go:114-119). The CLI rolls back after any error but its own timeout (internal/cli/operatorcmd/vm_migration.go:57).
- **Suggested fix:** Return success if the VM was detached during the poll. Roll back only after a definite refusal.
- **Other places:** By reading: a concurrent deletion is undone in the same way. A destination that crashes after saving the VM causes a rollback, and restores its copy too.

## Fix

Found by an independent tester (a model).

An attach succeeds once the rack hosts the VM, unless a switch refuses it. A concurrent detach, or the end of the process, is no refusal. Without an answer, the command aborts only if the device or the sequence number excludes a second rack ([interrupted-migrate-loses-vm](interrupted-migrate-loses-vm.md)).

Tests: `test/bugs/lifecycle/migrate_rollback_attaches_vm_twice.py`, `TestKilledMigrationsLeaveVMInOneRack`.
