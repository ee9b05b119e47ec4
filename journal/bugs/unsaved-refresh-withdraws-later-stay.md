# The detach of a restored VM withdraws a later stay if its address was once forgotten

Found by an independent tester (a model). `test/bugs/lifecycle/unsaved_refresh_withdraws_later_stay.py` shows it.

- **Promise:** B4, C16.
- **Trigger:** `forget` raises the revision of a VM without a device in rack 1. Rack 1 crashes. During a partition the VM's port in rack 2 is activated. Rack 1 restarts, and its stale VM is detached.
- **Expected:** the address stays in rack 2.
- **Got:** after the heal it is withdrawn, and the port is `superseded`, for all 20 s observed. The guest is silent.
- **Runs:** 2 of 2 fail. `--control`, without `forget`, passes.
- **Cause, from the code:** `getSavedRevision` (internal/rack/versions.go) saves a revision below that of the rack's own record. After a restart that record rejects it, and `handleRejection` raises the revision to the present, which is above the later stay's.
- **Earlier builds, 1 run each:** 9e7446b passes, so this is a regression of the second part of [that fix](restored-pending-vm-overrides-higher-sequence.md). 0e3c786 fails.

**Fixed** by undoing [the change that caused it](second-restart-overrides-higher-sequence.md). Test: the script.
