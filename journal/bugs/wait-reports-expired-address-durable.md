# `vm wait` reports `durable` for an address that has timed out

- **Promise:** H10.
- **Trigger:** An unmanaged guest is stopped for 3 times `address_timeout` (4 s).
- **Expected:** The state is not `durable`, and `vm wait` exits 1.
- **Got:** The reflector has withdrawn the address, but `vm wait` prints `durable` and exits 0.
- **Runs:** 5 of 5 at 0e3c786.
- **Control:** The guest keeps running. Passes 3 of 3.
- **Cause:** The state follows `isAccepted` (internal/rack/status.go:69). Nothing clears that for an unmanaged VM after a timeout: the probe's `IsSuperseded` excludes tombstones (internal/edge/learning/probe.go:129).
- **Suggested fix:** Tell the rack of the timeout, and return the VM to `pending`.
- **Other places:** By reading: `evpn forget` of a silent unmanaged guest.

## Fix

The switch tells the rack of the withdrawal until it answers, and the VM is `pending` until it is accepted again ([rack-notices](../rack-notices.md)).

Tests: `test/bugs/lifecycle/wait_reports_expired_address_durable.py`, `TestLifecycleModel`.

Found by an independent tester (a model).
