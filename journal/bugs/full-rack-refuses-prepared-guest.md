# A rack that fills after `prepare` refuses the arrived guest

- **Promise:** B3, H7.
- **Trigger:** `vm prepare` succeeds. Another VM then fills the destination to `limits.addresses_per_rack` (4 here). The guest migrates and is activated. No fault.
- **Expected:** The prepared guest is reachable; the other VM may be refused.
- **Got:** `vm activate` prints "activated" and exits 0. After 5 s the port is `refused`, the address is still in the source rack, and 0 of 10 pings are answered.
- **Runs:** 3 of 3 at 0e3c786.
- **Control:** No other VM. Passes 2 of 2.
- **Cause:** `prepare` only queries admission (internal/rack/admission.go:16) and reserves nothing. The announcement is checked again (internal/edge/learning/learn.go:248). `activateVM` (internal/daemon/vms.go) ignores refusals.
- **Suggested fix:** Reserve capacity for prepared arrivals, or exempt them from the limit. Return a refusal from `activate`.
- **Other places:** By reading: several VMs prepared for one remaining address.

## Fix

Found by an independent tester (a model).

The destination's switches reserve an address at the rack's `Migration` datagram, unless the rack is full (internal/edge/tenants/reservations.go). Reservations count against `limits.addresses_per_rack`.
Exempting prepared arrivals instead would let a rack pass its limit.

Cost: a canceled migration keeps its reservation for 6 s. A switch that restarts reserves again only if the rack still has room.

Tests: `test/bugs/lifecycle/full_rack_refuses_prepared_guest.py`, `TestPreparedMigrationsReserveAddressesUpToLimit`.
