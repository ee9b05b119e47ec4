# A later tenant receives the datagrams of the former network

Found by a tester (a model): 20 of 20 packets crossed between the tenants. Cause: `remove-subnet` succeeded while a switch lacked the removal, and the reuse as a bridged segment takes no further call.

Fix: [the removal waits for every node](../vni-release.md). Tests: `isolation/later_tenant_receives_from_former_network`, `reflector.TestRemovalSucceedsOnceEverySwitchHasIt`.
