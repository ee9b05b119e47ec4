# A rolled-back migration leaves two racks with one sequence number

**Promise:** H6, H12, C16, B3.

**Trigger:** the destination's rack process is killed after it has saved the VM and before it answers. `vm migrate` prints "the VM stays in rack 1". The destination restarts. Default settings and numbers. The script cuts the destination's links to widen that interval.

**Expected:** the address stays in rack 1, and the destination's port is `superseded`.

**Got:** a TAP guest's port is restored as `failed`. Detaching it withdraws the live address, which stays withdrawn while the guest is silent (6 s watched). A VM without a device moves to rack 2 for 2 ms.

**Runs:** 4 of 4. Control (killed before the request): 3 of 3 pass.

**Cause:** internal/cli/operatorcmd/vm_migration.go:57 rolls back with the number that the destination got. The restored port has `hasLeft` false, so its deletion takes that number + 1 (internal/rack/vms.go:316). A tie does not supersede a restored VM (internal/rack/activity.go:95).

**Fix:** roll back with a fresh number, at least 2 higher. Supersede a restored VM on a tie with another rack.

**Same mistake:** the rollback after a refusal, if one switch of the destination has advertised the VM.

## Fix

Found by an independent tester (a model).

`/v1/vm/migration/abort` returns the VM under a version above the destination's ([interrupted-migrate-loses-vm](interrupted-migrate-loses-vm.md)). The destination's restored VM is then superseded, and its deletion loses.

The first form added 2 to the number, so an orchestrator that counts lost its next stay (found by a review). After a refusal the VM now keeps its number, and adopts the offer's only if the destination has announced that.
Without an answer it takes the offer's, under a later revision, so that a destination which restarts never wins. `TestRefusedMigrationsTakeNoSequenceNumber` shows it.

Tests: `test/bugs/lifecycle/migrate-rollback-reuses-sequence.py`, `TestKilledMigrationsLeaveVMInOneRack`.
