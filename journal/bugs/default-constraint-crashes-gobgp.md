# The default RT constraint route makes GoBGP crash at a VRF deletion

- **Found by:** an independent tester (a model).
- **Promise:** X4; docs/standard-speakers.md names GoBGP as a client, and has no such limit.
- **How it shows:** GoBGP 3.10.0 negotiates `rtc` with a reflector. `gobgp vrf del` then ends gobgpd with a nil pointer dereference in `deleteRTCPathsByVrf`.
- **Cause:** The defect is GoBGP's: it reads the route target of every RT constraint route. `sendDefaultMembership` in `internal/interop/rib/rib.go` always sends the zero-length default route, which has none, and no setting avoids that. A client without the `rtc` family does not get the route, and can use `filters`.
- **Release:** 0e3c786 has it too.
- **Not fixed:** GoBGP's decoder accepts only prefixes of 0 or 96 bits, so no other route requests every target. Without a request, a client with `rtc` sends no routes. What remains is to reflect each client's memberships and to originate those of the gateway, and a client without `rtc` would still need the default route.
- **Remedy:** docs/standard-speakers.md says to leave `rtc` out.

Test: `test/bugs/gateway/default_constraint_crashes_gobgp.py`.
