# A stopped rack process revives a removed subnet

**Promise:** S1, R3. **Found** by a tester (a model), on real processes.

**Trigger:** `remove-subnet` succeeds while a rack process with a port in the subnet is stopped. Every reflector loses its disk while the switches and that process start. The VNI then goes to a bridged tenant.

**How it showed:** the fabric is settled, and the next tenant's guest and a server of the former network exchange 20 of 20 datagrams in each direction.

**Cause:** a removal awaits no rack, and `recoverDefinition` takes a definition of any age without an operator's call. [The design](../lost-networks.md#what-it-does-not-cover) names the revival, but `docs/known-issues.md` has neither it nor the leak.
If a running rack already has a port of the next tenant, the subnet is removed again.

0.4 loses its networks instead, and passes the script, so this is a regression. Not fixed.

**Test:** `test/bugs/networks/stopped_rack_revives_removed_subnet.py`.
