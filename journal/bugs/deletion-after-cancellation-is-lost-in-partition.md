# A partition loses the deletion of a VM that has returned from an activated destination

Found by an independent tester (a model), under random faults. `test/bugs/lifecycle/deletion_after_cancellation_is_lost_in_partition.py` shows it.

- **Promise:** H13, C32.
- **Trigger:** a managed VM with sequence 10 is prepared in rack 2 with 11, and the two sites are partitioned. Rack 2 is activated, and detached with `migration`. Rack 1 is activated, which cancels the migration. The VM is deleted there before the heal.
- **Expected:** no node has the address 5 s after the heal.
- **Got:** 15 s after the heal, both sides have it in rack 2, although no rack has the VM. By the code, only `address_timeout` removes it.
- **Runs:** 3 of 3 fail. `--control`, which heals before the detach, passes 2 of 2.
- **Cause:** the side of rack 1 accepts the withdrawal of sequence 10. [The adoption of a higher number](deletion-after-cancellation-is-lost.md) in `handleDeletionVerdict` (internal/rack/deletions.go) excludes a retained deletion,
  and `handleProbe` (internal/rack/probes.go) announces nothing for a deleted VM.
- **0e3c786:** passes, so this is a regression. 31b64c7 fails.

## Fix

A switch sends notices if an earlier claim replaces a deletion of its rack (`ReviewDeletion`). The rack then announces a retained deletion again, and that adopts the number like a new one. Test: the script.

**Remainder, from the code:** a rack retains a deletion for 5 minutes, and not across a restart. After that the address stays until `address_timeout`.

The restart is [fixed](../migration-claims.md). Test: `test/bugs/lifecycle/rack_restart_in_partition_loses_deletion.py`.
