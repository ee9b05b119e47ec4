# A switch's logged removals make a rack forget a live subnet

Found by a tester (a model).

**Promise:** P4, R3.

**How it showed:** a VNI goes from blue to red, and blue is deleted. Every reflector later loses its disk while the switches restart. The running rack does not return that subnet, no datagram is routed, and its switch has no reason `subnet_lost`.

**Cause:** the VNI's version is that of blue's deletion. The [logged tombstones](../switch-record-log.md) give the switch that same version without red's subnet. `SubnetState.Replaces` accepts an equal version, and `IsMissingFrom` needs a higher one.

The build before the record log passes the script, so this is a regression.

**Fix:** a table lacks the rack's subnet at any version, if it has no record of it, routes the VNI nowhere, and has no later subnet record of that VNI. A conflict or a revocation always leaves a record.
A first version covered only equal versions, and so not a rack that had missed the deletion. Leaving a former network out of the version would make that decrease when records arrive out of order, and a rack would then keep the higher one.

**Remains,** by reading: if a restored backup has that subnet with earlier gateways, the rack takes those, as in 0.4. The equal versions do not show which content is later.

**Tests:** `test/bugs/networks/logged_removal_hides_lost_subnet.py`, `vrf.TestDeletionOfFormerNetworkHidesNoLostSubnet`.
