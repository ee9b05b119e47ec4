# A switch's logged removals make a rack forget a live subnet

Found by a tester (a model).

**Promise:** P4, R3.

**How it showed:** a VNI goes from blue to red, and blue is deleted. Every reflector later loses its disk while the switches restart. The running rack does not return that subnet, no datagram is routed, and its switch has no reason `subnet_lost`.

**Cause:** the VNI's version is that of blue's deletion. The [logged tombstones](../switch-record-log.md) give the switch that same version without red's subnet. `SubnetState.Replaces` accepts an equal version, and `IsMissingFrom` needs a higher one.

The build before the record log passes the script, so this is a regression. Not fixed.

**Test:** `test/bugs/networks/logged_removal_hides_lost_subnet.py`.
