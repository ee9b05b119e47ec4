# `locate` prints the default router for a bridged IP

Found by a tester (a model).

- **Symptom:** It printed only the router for a link-local address, and for a declared IP outside the subnet.
- **Cause:** A regression of [the repair for service IPs](locate-prints-former-owner-of-prefix.md), in which any route replaced a record outside its subnet.
- **Fix:** No link-local address is routed, a default route counts only without a record, and a prefix replaces only an undeclared binding.
- **Tests:** `test/bugs/clients/locate_prints_default_router_for_bridged_ip.py`.
