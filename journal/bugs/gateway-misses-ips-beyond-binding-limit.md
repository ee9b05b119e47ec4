# The gateway misses IPs that get no binding

Found by a tester (a model). Another subnet reached 64 of a guest's 100 IPs, and none behind `proxy_ndp` or with a virtual MAC in its replies.

Cause: a search ended only with a binding.

Fix: [the answer returns to the gateway](../gateway-reach.md#ips-that-get-no-binding).

Tests: `forwarding/gateway_misses_ips_beyond_binding_limit`, `gateway_cannot_reach_ip_behind_proxy_ndp`, `gateway_cannot_reach_ip_of_virtual_mac`, `irb.TestGatewayKeepsTheMACThatAnswersForAnUnboundIP`.
