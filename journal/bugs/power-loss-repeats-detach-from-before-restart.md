# A power loss repeats a detach from before a restart of the rack process

Found by an independent tester (a model). `test/bugs/lifecycle/power_loss_repeats_detach_from_before_restart.py` shows it.

- **Promise:** H10, H12.
- **Trigger:** A managed VM without a device is detached, `/v1/restart` follows at once, and the VM is attached again. The power fails 1.5 s after it is durable.
- **Got:** The address is withdrawn.
- **Runs:** 3 of 5 fail. With `--control` the address stays (2 runs).
- **Cause, from the code:** `syncedDetachments` (internal/daemon/vmfiles.go) is not restored, so the next process does not sync the replacement of the detach's file.
- **Earlier builds:** 9b0f4c1 (2 runs) and 0e3c786 (1 run) keep the address.

## Fix

A restored detachment counts as synced, so its replacement is synced too. Test: the script.
