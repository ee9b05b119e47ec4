# SIGINT during `vm migrate` leaves the VM in no rack, and a retry fails

- **Promise:** H6 by intent; its text names only a refusal.
- **Trigger:** The command gets SIGINT between the detach and the attach, a window of about 50 ms for an `--interface` VM. It is then repeated. SIGTERM and SIGKILL did the same in one run each.
- **Expected:** The VM is in one of the two racks.
- **Got:** No rack hosts it, and 0 of 10 pings are answered. The retry fails with "the rack does not host the VM". The first error does not say that the VM left, and its settings are lost with the response.
- **Runs:** 5 of 5 at 0e3c786.
- **Control:** No signal. Passes 3 of 3.
- **Cause:** The detach deletes the source's only record before the destination has any (internal/cli/operatorcmd/vm_migration.go:45), and the signal cancels the context of both calls.
- **Suggested fix:** Use `context.WithoutCancel` from the detach on. Let the source keep a migration's response for some time, so that the detach can be repeated.
- **Other places:** `migrate` in examples/hypervisor-agent.sh has no rollback at all.

## Fix

Found by an independent tester (a model).

Between the detach and the attach, only the command had the VM. Now the source keeps and saves it from `/v1/vm/migration/begin` until `commit` or `abort`, and each call can be repeated
(internal/daemon/vmmigrations.go). The command ignores SIGINT and SIGTERM once the VM has left. If it is killed, the source opens the device again after 1.5 s. That fails if the destination has it,
so the VM runs in exactly one rack. It returns under its old number, which a destination's announcement outranks.

An unmanaged VM without a device has neither a device nor a number to decide that. It waits for a repetition of the command, as does a VM whose source was stopped for over 10 s:
its device may be free because the destination has deleted it.

Cost: three more API paths. The new `vm migrate` needs an upgraded source, and fails without a change on one of 0e3c786. A destination that takes over 1.5 s to open the device loses the migration.
`vm migrate` refuses a VM that is `inactive`, `superseded` or `failed`.

Tests: `test/bugs/lifecycle/interrupted_migrate_loses_vm.py`, `TestVMReturnsIfItsMigrationIsAbandoned`, `TestKilledMigrationsLeaveVMInOneRack`, `TestEveryOperationInEveryVMState`.
