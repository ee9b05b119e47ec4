# A cut-off switch routes a later tenant with a reused MAC

Found by a tester (a model): 20 of 20 packets crossed between the tenants. Cause: `remove-subnet` succeeded while a switch lacked the removal, and the reuse as a bridged segment takes no further call.

Fix: [the removal waits for every node](../vni-release.md). Tests: `recovery/reused_mac_is_routed_in_former_network`, `reflector.TestRemovalSucceedsOnceEverySwitchHasIt`.
