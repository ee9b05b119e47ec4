# A repeated deletion supersedes a running VM

Found by an independent tester (a model). `test/bugs/lifecycle/repeated_deletion_supersedes_running_vm.py` shows it.

- **Promise:** C16, H10.
- **Trigger:** a managed VM without a device is activated in rack 2, across a partition. The orchestrator activates it in rack 1 without detaching it from rack 2, deletes it in rack 1, and activates it in rack 2 again. Rack 2's process restarts, and the partition heals.
- **Got:** the VM was `durable` in rack 2. It becomes `superseded`, and no rack has its address. The documented cancellation detaches the destination first, so the trigger is irregular.
- **Runs:** 2 of 2 fail. `--control` passes.
- **Cause, from the code:** `repeatDeletion` and `handleDeletionVerdict` (internal/rack/deletions.go) adopt rack 2's number. `ActivateVM` (internal/rack/activity.go) does not renew the claim of an active VM, and a restored VM yields to the tombstone.
- **Earlier builds, 1 run each:** 9e7446b and 0e3c786 pass, so this is a regression.

The fix that causes it is kept, because [its bug](deletion-after-cancellation-is-lost-in-partition.md) follows the documented steps.
Renewing the claim at each `vm activate` would add a route to every migration whose guest has activated the port first. It was not built.

## Fix

`vm activate` of an active managed VM without a device saves its time as `confirmed_at`, and announces nothing. Another rack's tombstone may then reject the VM.
If that has the same number, and a claim time more than 50 ms earlier, the activation counts as a reclaim (`wasConfirmedAfter`, internal/rack/versions.go). A live record and a higher number win as before.

**Cost:** such a call writes the VM's file, and each VM takes 8 more bytes in its rack process.

Tests: the script, `TestRepeatedActivationOutranksOnlyTombstoneOfEarlierClaim`.

**Remainder, from the code:** a guest with a device is `superseded` until it sends a frame or answers the rack's probe.
