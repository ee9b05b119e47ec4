# A reconnection to one gateway in a mesh partition takes working links down

- **Promise:** X14, C29.
- **Trigger:** two gateways are cut off from each other, but reach the switches and speakers. The speakers' sessions to reflector-1 close and reopen. Each sends its type 3 route, and its per-ES route 2 s later.
- **Expected:** nothing changes, since reflector-2 has every route.
- **Got:** switch-1 has no next hop for the Ethernet segment in 20 of 20 samples, until the per-ES routes arrive.
- **Runs:** 3 of 3 after the first fixes of the gateway. **Control** (no partition): passes, 2 of 2.
- **Released build (0e3c786):** passes, 2 of 2. This is a regression.
- **Cause (from the code):** `hasReturned` (internal/interop/gateway/vteps.go) uses this reflector's reachability, which lacks the other side of the partition. `importAttachment` then writes `LinkDown` from an incomplete table, and the switches take that newer record.

## Fix

Found by an independent tester (a model) that tried to break those fixes. `test/bugs/gateway/reconnection_in_mesh_partition_fails_links.py` shows it.

With an incomplete mesh, a VTEP that has yet to repeat the per-ES route of a link that is up stays unheard until that route or its End-of-RIB. Cost: up to 30 s for a speaker without End-of-RIB whose link has failed.
