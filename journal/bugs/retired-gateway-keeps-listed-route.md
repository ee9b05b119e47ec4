# The external routes of a retired gateway stay listed

- **Promise:** O6, R14.
- **Priority:** 3.
- **Trigger:** The only gateway dies. Its settings are deleted from the inventory, without which `retire` refuses, and it is retired.
- **Got:** `show routes --network` still lists its external route after 40 s, with an `address_timeout` of 3 s. Seen once: the switches do not use the route, and `retire --rack` of the VTEP finds nothing.
- **Runs:** 3 of 3 at 2e9e2cc1.
- **Control:** passes 3 of 3. `config apply -i` and a restart remove the settings while the reflector runs.
- **Cause:** Only a gateway's `prefixImporter.auditPrefixes` (internal/interop/gateway/prefiximport.go) withdraws another writer's external routes, and `process.retire` (internal/daemon/retire.go) does not.

## Fix

A reflector withdraws the records of one that is neither configured nor reachable: see [Who withdraws an external route](../external-routes.md).

Found by a tester (a model). `test/bugs/operator/retired_gateway_keeps_listed_route.py` shows it.
