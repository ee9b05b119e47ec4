# Routed traffic stays with a dead rack

Found by a tester (a model). An IP that had moved silently was unreachable from other subnets after 40 s.

Cause: the gateway took any record with a location as resolved.

Fix: [it searches whenever a switch would flood](../gateway-reach.md#a-dead-rack).

Tests: `forwarding/gateway_keeps_ip_of_dead_rack`, `irb.TestCachedFlowToDeadRackStartsSearch`.
