# A deletion after a canceled migration withdraws the VM's next stay

Found by an independent tester (a model). `test/bugs/lifecycle/deletion_after_cancellation_withdraws_next_stay.py` shows it.

- **Promise:** C16, C18.
- **Trigger:** no fault. A managed guest with sequence 1 is prepared, and the migration is canceled before any activation of the destination. Within 50 ms of the cancellation,
  the orchestrator detaches the VM at the source and attaches it in rack 2 with sequence 2. With `tap` those two calls take 6 ms. With `interface` they took about 60 ms, and the bug did not show.
- **Expected:** the VM is `durable` in rack 2.
- **Got:** rack 1 withdraws sequence 2. The port in rack 2 is `superseded`, and no rack has the address, for the 2 s observed. By the code, that lasts until the guest sends a frame.
- **Runs:** 3 of 3 fail, each in 5 of 5 attempts. `--control`, without the prepare and its cancellation, passes 2 of 2.
- **Cause:** `renewRevision` (internal/rack/versions.go) dates the cancellation 50 ms ahead, and `isLaterClaim` keeps that margin for the next number.
  Since [the deletion adopts a number](deletion-after-cancellation-is-lost.md), `handleDeletionVerdict` (internal/rack/deletions.go) applies it to a claim that was made after the detach.
- **0e3c786:** passes, as does 31b64c7, so this is a regression.

## Fix

A deletion adopts another rack's number only if that was claimed before the cancellation itself (`hasReturnedFrom`). The margin of 50 ms stays for a live VM, whose guest corrects a wrong choice.

`TestDeletionAfterCancellationWithdrawsOnlyEarlierClaimOfTarget` required the withdrawal of a claim 10 ms after the cancellation, which is this bug. It now requires that of one 10 ms before, and forbids the other.

**Remainder:** two racks' clocks order the cancellation and the attach, so calls that are closer than their error can be misordered.
