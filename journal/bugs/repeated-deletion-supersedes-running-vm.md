# A repeated deletion supersedes a running VM

Found by an independent tester (a model). `test/bugs/operator/repeated_deletion_supersedes_running_vm.py` shows it.

- **Promise:** C16, H10.
- **Trigger:** a managed VM without a device is activated in rack 2, across a partition. The orchestrator activates it in rack 1 without detaching it from rack 2, deletes it in rack 1, and activates it in rack 2 again. Rack 2's process restarts, and the partition heals.
- **Got:** the VM was `durable` in rack 2. It becomes `superseded`, and no rack has its address. The documented cancellation detaches the destination first, so the trigger is irregular.
- **Runs:** 2 of 2 fail. `--control` passes.
- **Cause, from the code:** `repeatDeletion` and `handleDeletionVerdict` (internal/rack/deletions.go) adopt rack 2's number. `ActivateVM` (internal/rack/activity.go) does not renew the claim of an active VM, and a restored VM yields to the tombstone.
- **Earlier builds, 1 run each:** 9e7446b and 0e3c786 pass, so this is a regression.

**Open.** The fix that causes it is kept, because [its bug](deletion-after-cancellation-is-lost-in-partition.md) follows the documented steps.
Renewing the claim at each `vm activate` would add a route to every migration whose guest has activated the port first. It was not built.
