# A migration to a rack with a stalled disk leaves the guest in no rack

Found by an independent tester (a model). `test/bugs/lifecycle/stalled_destination_disconnects_guest.py` shows it.

- **Promise:** H6, B3.
- **Trigger:** `evpn vm migrate` moves a veth guest to a rack whose configuration disk is frozen. That rack's `ADMIN_SOCKET.vms` is on a working disk, and its `vms` has one other VM.
- **Got:** The command times out, and its abort fails with `another VM is attached to it`. The guest answers 0 of 10 pings, and has no network until the disk resumes.
- **Runs:** 3 of 3 fail. `--control` passes.
- **Cause, from the code:** `addOrRepeat` (internal/daemon/vmattach.go) opens the device, and then saves without a timeout, so the source can neither abort nor expire its offer. `copyVM` (vmcopies.go) unlinks in `FILE.vms` also for a VM that has no copy, so every save depends on that disk.
- **0e3c786, 1 run:** passes, so this is a regression.

## Fix

Only a VM that has a copy may depend on the disk of `FILE.vms`. The process records in memory which files it has copied, and unlinks no other.

**Cost:** two map entries per configured VM that has changed. An attach still holds the device while the disk of the destination's own `ADMIN_SOCKET.vms` is stalled.

Tests: the script, `TestSaveUnlinksOnlyCopyOfFormerlyConfiguredVM`.
