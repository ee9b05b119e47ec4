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
5. Rule 1 applies when a gateway goes out of reach, when a speaker's table is complete, and when the route changes. A record that arrives afterwards shows that its gateway runs, and is tested again only 30 s later.
   The first version tested it at once, so [the route flapped](bugs/partition-flaps-route-of-one-gateway.md) throughout the partition.

| rejected | reason |
|---|---|
| Withdraw as before with rule 2, and renew all own records at the loss of any reflector | it sends every external route to every switch at each such loss, and a gateway that restarts within the partition withdraws the renewed ones |
| Rules 1 and 2 alone | a route that only one gateway has is lost for the whole partition |

**What remains:** a route that only one gateway has, or that differs between them, is absent for a round trip and two flushes at the start of a partition, and every 30 s during it. A switch that reaches only the other gateway's side lacks it until the heal.

The tests are in `internal/interop/gateway/prefixes_test.go` and `internal/reflector/externalroutes_test.go`. `TestSecondGatewayReplacesRoutesOfUnreachableOne` asserted the withdrawal of an equal record, and now asserts that it stays until the route ends or changes.
`forwarding/route_of_one_gateway_outlasts_mesh_partition` shows rule 3 on real processes.

## A session that has broken silently

A gateway that is in reach kept a withdrawn route [until its hold time ended](bugs/silent-session-keeps-withdrawn-prefix.md). The other gateway's tombstone alone proves nothing: that one may have lost its own session, or the border router's policy may differ per neighbor.

| option | result |
|---|---|
| The gateway that gets the UPDATE withdraws every record, and the owner restores its own at the speaker's next message, as for addresses | not built: a withdrawal towards one neighbor removes the route for up to a keepalive interval, 30 s with GoBGP's defaults. The owner would also have to tell that tombstone from one of rule 2 |
| The owner withdraws once a KEEPALIVE is overdue | not built: over 30 s |
| The owner sends a ROUTE-REFRESH | not built: the answer is the whole table |
| **The owner sends a KEEPALIVE, and asks its kernel whether that was acknowledged** | the route ends 2 s after the UPDATE, and an idle session loses nothing |

The owner first waits 1 s, in which it normally gets the same UPDATE, and sends no probe if the speaker has sent anything. The transport tells only whether *every* byte is acknowledged, so the feed to that speaker pauses during the probe, except for per-ES routes: a round trip and a delayed ACK, or 1 s.
Only a message restores the route, because after a heal the acknowledgement can precede the speaker's retransmission.

**What remains:** a TCP proxy acknowledges for a speaker that it no longer reaches. And a route that the other gateway never had is not contradicted. Both end with the hold time.
