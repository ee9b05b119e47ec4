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

## Status

Found by an independent tester (a model). `test/bugs/guests/interrupted_migrate_loses_vm.py` shows it. Open.
