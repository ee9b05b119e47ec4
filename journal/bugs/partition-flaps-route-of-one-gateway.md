# A partition between two gateways makes a route of only one flap

Found by a developer (a model), while reading the code for [another bug](silent-session-keeps-withdrawn-prefix.md).

**Promise:** R13, C29.

**Trigger:** the path between two gateways is cut, and the border router gives a route to only one of them.

**How it showed:** a switch lacked the route in 178 of 400 samples, for as long as the partition lasted. `route_of_one_gateway_outlasts_mesh_partition` passed, because it sends one burst.

**Cause:** the other gateway withdrew each record that a switch carried across, and the owner answered each withdrawal with a new record.

**Fix:** [such a record shows that its gateway runs](../external-routes.md#decision), and is tested again only after 30 s. None of 400 samples lacks the route.

**Tests:** `test/bugs/gateway/partition_flaps_route_of_one_gateway.py`, `TestPartitionedGatewaysDoNotAlternateOnDifferentRoutes`.
