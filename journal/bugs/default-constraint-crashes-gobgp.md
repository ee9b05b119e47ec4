# The default RT constraint route makes GoBGP crash at a VRF deletion

- **Found by:** an independent tester (a model).
- **Promise:** X4; docs/standard-speakers.md names GoBGP as a client, and has no such limit.
- **How it shows:** GoBGP 3.10.0 negotiates `rtc` with a reflector. `gobgp vrf del` then ends gobgpd with a nil pointer dereference in `deleteRTCPathsByVrf`.
- **Cause:** The defect is GoBGP's: it reads the route target of every RT constraint route. `sendDefaultMembership` in `internal/rib/rib.go` always sends the zero-length default route, which has none, and no setting avoids that. A client without the `rtc` family does not get the route, and can use `filters`.
- **Release:** 0e3c786 has it too.

Test: `test/bugs/connectors/default_constraint_crashes_gobgp.py`.
