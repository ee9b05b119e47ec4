# The deletion of a VM that has returned from an activated destination is lost

Found by an independent tester (a model), under random faults. `test/bugs/lifecycle/deletion_after_cancellation_is_lost.py` shows it.

- **Promise:** H13 (a detach withdraws a managed address), C32.
- **Trigger:** a managed VM with sequence 10 is prepared in rack 2 with 11, and rack 1 loses its links. Rack 2 is activated, and detached with `migration`. Rack 1 is activated, which cancels the migration.
  The VM is deleted there before the links return.
- **Expected:** the address is withdrawn once the links return.
- **Got:** it stays live in rack 2 for all 15 s observed, although no rack has the VM. Only `address_timeout` can remove it.
- **Runs:** 3 of 3. It also fails with default sequence numbers, and if the switches of rack 1 lose their reflectors instead (1 run each). **Control** (no fault): passes. 0e3c786 passes (1 run), so this is a regression.
- **Cause, from the code:** a renewed claim adopts the destination's number only in `handleRejection` (internal/rack/versions.go). A VM that is deleted before that verdict withdraws sequence 10.
  `handleDeletionVerdict` (internal/rack/deletions.go) gives up at the higher number, without a test of `isClaimRenewed` or `isLaterClaim`.

**Fix:** a deletion adopts a higher number by the same rule as a live VM, if its reclaim or cancellation is the later claim. That includes an acceptance that names such a winner.
Test: `TestDeletionAfterCancellationWithdrawsOnlyEarlierClaimOfTarget`.
