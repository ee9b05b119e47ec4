# A partitioned site routes a later tenant of a VNI

Found by a tester (a model): 20 of 20 packets crossed between the tenants. Cause: `remove-subnet` succeeded while a switch lacked the removal, and the reuse as a bridged segment takes no further call.

Fix: [the removal waits for every node](../vni-release.md). Tests: `recovery/partitioned_site_routes_later_tenant`, `reflector.TestRemovalSucceedsOnceEverySwitchHasIt`.
