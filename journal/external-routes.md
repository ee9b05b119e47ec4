# Who withdraws an external route

## Problem

Each gateway writes the routes of a border router into records of its own, and nobody else can know when they end. A dead gateway's records must still go when the border router withdraws the route.
In 0.4 a gateway withdrew *every* record of one that it could not reach. Testers (models) found three failures:

| script | trigger | effect |
|---|---|---|
| `forwarding/mesh_partition_withdraws_external_routes` | only the path between two gateways is cut | each withdraws the other's records, the switches merge both, and no route is left |
| `forwarding/moved_gateway_keeps_withdrawn_route` | a reflector restarts without its `gateway` setting | it is reachable and has no importer, so its records stay in use for ever |
| `operator/retired_gateway_keeps_listed_route` | the only gateway is retired | its records stay listed |

The rule: a route lasts as long as some gateway has it.

## Decision

1. A gateway withdraws a record of an unreachable one only if the border router contradicts it: its own route of that prefix and VTEP is absent or different. Equal routes cause no write at all.
2. That tombstone has the record's sequence number plus 1, not the fabric time. So it loses to whatever the owner has written meanwhile, as when both sides apply the same UPDATE.
3. Two gateways can have different routes for a good reason, such as the border router's policy per neighbor. A switch [carries the withdrawal across the partition](bugs/mesh-partition-loses-prefix-of-migrated-vm.md), where the owner writes the record again.
4. A reflector withdraws its own records if it is no gateway, and those of a reflector that is neither configured nor reachable.

| rejected | reason |
|---|---|
| Withdraw as before with rule 2, and renew all own records at the loss of any reflector | it sends every external route to every switch at each such loss, and a gateway that restarts within the partition withdraws the renewed ones |
| Rules 1 and 2 alone | a route that only one gateway has is lost for the whole partition |

**What remains:** a route that only one gateway has, or that differs between them, is absent for a round trip and two flushes at the start of a partition. A switch that reaches only the other gateway's side lacks it until the heal.

The tests are in `internal/interop/gateway/prefixes_test.go` and `internal/reflector/externalroutes_test.go`. `TestSecondGatewayReplacesRoutesOfUnreachableOne` asserted the withdrawal of an equal record, and now asserts that it stays until the route ends or changes.
`forwarding/route_of_one_gateway_outlasts_mesh_partition` shows rule 3 on real processes.
