# With a 4-octet AS number, the gateway refuses every route of FRR

- **Found by:** an independent tester (a model).
- **Promise:** X9. docs/third-party-switches.md permits a 4-octet AS number, and its FRR example sets no route target.
- **How it shows:** With `asn: 4200000001` and that example, FRR's host is not imported and does not reach a VM. The reflector logs "the route of VNI 100 lacks the route target 4200000001:100".
- **Cause:** FRR derives a 2-octet route target from the low 16 bits of the AS number, here 59905:100. `addMACRoute` in `internal/interop/gateway/decode.go` accepts only the 4-octet one of `getRouteTarget`.
- **Workaround:** `route-target both 4200000001:100` under `vni 100` in FRR.
- **Release:** 0e3c786 has it too.

**Fix:** The gateway also imports the target that FRR derives. It advertises the same target as before, which FRR imports by its VNI. `TestRouteTargetFromLowBitsOfFourOctetASNIsImported` fails without it.

Test: `test/bugs/gateway/four_octet_asn_refuses_frr_routes.py`.
