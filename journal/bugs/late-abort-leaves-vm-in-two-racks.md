# A destination that restarts before the abort leaves a managed VM in two racks

Found by an independent tester (a model). `test/bugs/lifecycle/late_abort_leaves_vm_in_two_racks.py` shows it.

- **Promise:** H6, H12, B3.
- **Trigger:** The destination of a managed VM without a device is killed after it has saved the attach. It restarts, and is accepted, before the source applies `migration/abort`. The script delays the abort by freezing the source's disk for about 0.5 s.
- **Got:** `evpn vm migrate` prints "the VM stays in rack 1". 14 s later the VM is still active in both racks, which compete for its address.
- **Runs:** 3 of 3 fail. `--control` passes. Without any disk fault, the example agent had it in at least 5 of about 200 migrations with a killed destination, on three busy cores. `evpn vm migrate` had it in 0 of 168.
- **Cause, from the code:** `abortMigration` (internal/daemon/vmmigrations.go) returns the VM under the same number as the offer. The destination has been accepted since its restart, so `recordDuplicate` (internal/rack/versions.go, notices.go) clears `isStayRestored`, and neither VM can be superseded.
- **0e3c786, 1 run:** passes, with the destination `superseded`, so this is a regression.

## Fix

An abort must undo an attach that may have taken effect. After it, `evpn vm migrate` and the example agent detach a VM without a device that is active at the destination under the offer's number.
A destination that is still down yields at its restart, as before. The rack's rules are unchanged, because it cannot distinguish this claim from a [duplicate](restored-vm-yields-to-older-stay.md).

**Cost:** up to two more calls. The duplicate remains if the caller ends between the abort and the detach, or omits the detach.

Tests: the script, `test/bugs/lifecycle/example_agent_leaves_vm_in_two_racks.py`, `TestAbortDetachesOnlyOfferFromRestartedDestination`.
