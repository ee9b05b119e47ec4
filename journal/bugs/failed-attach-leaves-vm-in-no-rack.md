# A running guest ends in no rack

Found by a tester (a model).

- **Symptom:** `vm migrate` was killed while the destination's disk stalled. No rack had the VM 25 s later.
- **Cause:** The source tried once to take the device back, while the destination still held it, and discarded the error.
- **Fix:** [The source owns an open migration](../open-migrations.md), and repeats the return.
- **Tests:** `test/bugs/clients/failed_attach_leaves_vm_in_no_rack.py`, `TestInterruptedMigrationModel`.
