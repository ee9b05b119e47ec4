# Routed flows ignore a third party's per-ES withdrawal

Found by a tester (a model).

**Promise:** X10, B6: one per-ES withdrawal redirects all addresses of a third-party Ethernet segment. R1: a routed packet fails over like a bridged one.

**Trigger:** two VTEPs advertise a multihomed host with its ESI and both labels (symmetric IRB). One loses its link, and withdraws its per-ES route.

**How it showed:** 5 s later all 40 bridged flows use the other VTEP, but 18 to 24 of 40 flows from another subnet still go to the failed attachment. They stay until the speaker withdraws each type 2 route.
4 of 4 runs; the control, without the second label, passes.

**Cause:** `convertPrefixRoute` (internal/interop/gateway/prefiximport.go) makes a host route without the ESI. It is the longest match, and `findExternalHop` (internal/edge/irb/nexthops.go) tests only that its VTEP is reachable.

**Fix:** the record of a host route names the rack of its Ethernet segment, and a switch ignores it while the VTEP has no link to that. Without another host route the packet follows the subnet's route, and so the aliases.

**Rejected:** to withdraw those records at the gateway, which takes a write per host; and to ask the MAC's record, which a switch finds only for a host's lowest IPv4 address, and only in a shared subnet.

**Cost:** such a record has 4 more bytes, and the value 2 in its `live` field. Every record of 0.4 keeps its encoding.

The tester's lead that a route with a gateway IP ignores its host's dead rack was fixed [with the other next hops](../gateway-reach.md). `TestGatewayIPInDeadRackYieldsToOtherRoute` now covers it.

**Tests:** `test/bugs/gateway/routed_flows_ignore_segment_withdrawal.py`, `TestHostRouteEndsWithItsLinkToEthernetSegment`, `TestHostRouteNamesItsEthernetSegment`, `TestOnlyRouteWithRackHasNewEncoding`.
