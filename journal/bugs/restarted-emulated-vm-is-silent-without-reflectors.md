# Without reflectors, an emulated VM answers no ARP after a rack restart

- **Promise:** B5, H12. A regression against 0e3c786.
- **How it showed:** The reflectors are down, and the rack process restarts. An unmanaged VM without a device answers no request, from its own rack or another.
- **Cause:** Such a VM answered nothing until a switch had stated that it has not moved. A switch without reflectors states nothing.

## Fix

Found by an independent tester (a model); the script was written again from its report.

Only a dated frame or the answer to a probe claims an address. So the VM withholds those two, and answers guests without a date.

Tests: `test/bugs/lifecycle/restarted_emulated_vm_is_silent_without_reflectors.py`, `TestRestoredEmulatedVMAnswersGuestWithoutClaim`.
