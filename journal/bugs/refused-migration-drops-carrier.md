# A migration that the destination process refuses interrupts the guest's carrier

- **Promise:** H6.
- **Trigger:** `vm migrate` of a `--tap` guest names a rack that the destination process does not have.
- **Expected:** The VM returns, and keeps its carrier.
- **Got:** It returns, but the carrier goes down and up (2 changes).
- **Runs:** 5 of 5 at 0e3c786.
- **Control:** The destination's switches refuse instead: no change. Passes 3 of 3.
- **Cause:** The destination takes the handed-over descriptor before it validates the request. After the error it calls `releaseDevice` (internal/daemon/vms.go:137), which closes the last descriptor.
- **Suggested fix:** Call `handOverDevice` there if `vm.IsMigration`.
- **Other places:** By reading: a refusal for a lower `underlay_mtu` at the destination.

## Fix

Found by an independent tester (a model).

The destination validates a request before it opens the device. After a later failure, `Device.Revert` hands a device over again if it came by a handover.

Tests: `test/bugs/lifecycle/refused_migration_drops_carrier.py`.
