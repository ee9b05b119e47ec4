# A destination that crashes during `vm migrate` can take the VM after its restart

**Promise:** H6, H12, B3.

**Trigger:** the destination's rack process is killed during `vm migrate`, and starts again.

**Expected:** the VM is where the command said that it stays.

**Got:** the command printed "the VM stays in rack 2". 10 s after rack 1 restarted, the VM was `durable` there and `pending` in rack 2, and 50 of 50 samples pointed to rack 1.

**Runs:** 1 of 6, so this is a lead, and one pass proves nothing. The control passed 4 of 4.

**Cause:** not traced. See `lifecycle/migrate-rollback-reuses-sequence`.

## Fix

Found by an independent tester (a model).

The same cause and fix as [migrate-rollback-reuses-sequence](migrate-rollback-reuses-sequence.md).

Tests: `test/bugs/lifecycle/destination_crash_leaves_vm_in_two_racks.py`.
