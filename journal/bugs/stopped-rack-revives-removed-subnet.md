# A stopped rack process revives a removed subnet

**Promise:** S1, R3. **Found** by a tester (a model), on real processes.

**Trigger:** `remove-subnet` succeeds while a rack process with a port in the subnet is stopped. Every reflector loses its disk while the switches and that process start. The VNI then goes to a bridged tenant.

**How it showed:** the fabric is settled, and the next tenant's guest and a server of the former network exchange 20 of 20 datagrams in each direction.

**Cause:** a removal awaits no rack, and `recoverDefinition` takes a definition of any age without an operator's call.
If a running rack already has a port of the next tenant, the subnet is removed again.

0.4 loses its networks instead, and passes the script, so this was a regression.

**Fix:** [a rack no longer stores definitions](../lost-networks.md#definitions-are-not-stored), so the fabric reports the subnet as lost. A process that is paused or cut off, and does not restart, can still revive one.

**Test:** `test/bugs/networks/stopped_rack_revives_removed_subnet.py`, `rack.TestRestartedRackReturnsOnlyADefinitionFromASwitch`.
The script required a settled fabric while the former guest was attached, which a reported loss rules out. It now accepts `subnet_lost` there, and requires a settled fabric after the detach. Its check of datagrams is unchanged.
A reviewer (a model) that wrote neither found it as strict on leaks, with two gaps, now closed: the control accepted the report too, and nothing required the former network to have returned.
The unit test is weaker on lost data, as the fix is: a restarted rack no longer returns a subnet.
