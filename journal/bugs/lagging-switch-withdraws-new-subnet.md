# A lagging switch makes a rack withdraw a new subnet hundreds of times

Found by a tester (a model). `test/bugs/recovery/lagging_switch_withdraws_new_subnet.py` shows it.

- **Promise:** a guest in a subnet with `--dhcp` gets its default route by router advertisements (R11).
- **Trigger:** one of a rack's two switches has 100 ms of delay from the reflectors. A guest is attached right after `add-subnet` of a new VNI has returned. A rack's periodic report in that time does the same to existing guests.
- **Got:** the guest gets about 300 to 500 router advertisements with lifetime zero, between valid ones, for each of 15 subnets. It ends once the second switch has the record. An attach 1 s later gets none.
- **Cause:** `SubnetState.Replaces` (`internal/core/vrf/link.go`) lets the version zero of a current switch replace any state, for a fabric that has lost every record. A switch that only lacks the new record sends the same.
  `Router.applySubnet` (`internal/rack/subnets.go`) reports each change at once, so the two switches' answers alternate at the round trip of the links. Each is also passed to the VM store.

Fix: a switch says so only of a version that is 5 s older than its last exchange with a reflector. The rack reports at once only a higher version, which also bounds a disagreement about a conflict.

Test: `recovery/lagging_switch_withdraws_new_subnet`.
