# A late restore revives a removed subnet, and joins two tenants

Found by a tester (a model).

**Promise:** S1, R3, O5. `docs/routing.md` says that after a restore the reflectors remove again a subnet that a rack knows to have left its network.

**How it showed:** after a backup a subnet is removed, and its VNI goes to a bridged tenant. Every reflector loses its disk while the switches restart; the racks keep running. The backup is restored once the fabric runs again.
Every node is settled, and that tenant's guest and a server of the former network exchange 20 of 20 datagrams in each direction. A restore before the start leaks nothing.

**Cause:** `SubnetState.Replaces` makes a rack forget the removal when a switch with an empty table reports version 0. So it has nothing with which to [contradict the backup](restore-leaks-reassigned-subnet.md).

0.4 fails the script too.

**Fix:** no lower version replaces a rack's state any more, which also deletes the switch's guess of whether a version is still in flight. [The switches log the removal](../switch-record-log.md) too.
The cost: after the loss of every table and of fabric time, a VNI that a rack knows as removed cannot be routed until the clock has passed that removal, or its ports are detached. `TestEmptyFabricErasesNoRemoval` shows it too.

**Test:** `test/bugs/networks/late_restore_revives_removed_subnet.py`.
