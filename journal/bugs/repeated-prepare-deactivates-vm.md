# A repeated `vm prepare` disconnects the migrated VM permanently

- **Promise:** H4, H7, B4.
- **Trigger:** A managed VM is prepared, and the source's rack process restarts. docs/hosts.md says to repeat `prepare`. The migration finishes just before the repeated command. Any late retry takes the same path.
- **Expected:** The repeat changes nothing, or fails.
- **Got:** It exits 0. The destination goes from `durable` to `inactive`. 0 of 10 pings pass in each direction 6 s later. The guest's own frames do not repair it; it needs `vm activate`.
- **Runs:** 5 of 5 at 0e3c786.
- **Control:** The command is not repeated. Passes 3 of 3.
- **Cause:** `prepare` copies the source's sequence and adds 2, whatever its state (internal/cli/operatorcmd/vm_migration.go:80-83). A superseded source reports the destination's number, so the request is higher, and `compareRequest` (internal/daemon/vms.go:171) replaces the active port by an inactive one.
- **Suggested fix:** Refuse `prepare` unless the source is active. Never let an `inactive` attach replace an active attachment.
- **Other places:** `vm migrate` ignores the source's state too: see migrate_activates_inactive_port.

## Fix

Found by an independent tester (a model).

`vm prepare` fails unless the VM is active at the source and not at the destination. The source also saves the destination, so a restart needs no repetition.
The API still lets an inactive attach with a higher `sequence` replace an active port: an orchestrator needs that for a VM that returns before its old port is superseded.

Tests: `test/bugs/lifecycle/repeated_prepare_deactivates_vm.py`, `TestRestartKeepsPreparedMigrationAndUnansweredDeletion`.
