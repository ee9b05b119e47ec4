# A guest on an interface cannot migrate to a rack process of 0e3c786

**Got:** `another VM is attached to it`, and the VM stays in its rack.

**Cause:** an upgraded source keeps the interface's second device open for the destination. 0e3c786 does not ask for it, and cannot open it meanwhile.

**Fix:** if the destination's status has no `feature_level`, `evpn vm migrate` sets `close_device` in `/v1/vm/migration/begin`.

**Cost:** one more request per migration. The guest's frames between the two racks are dropped, as in 0e3c786.
An orchestrator that calls `detach` and `attach` itself is refused by an old destination for 2 s, because the source cannot know that destination.

Found by an independent tester (a model). `test/bugs/operator/interface_guest_cannot_migrate_to_old_rack.py` and `TestInterfaceIsClosedForOutdatedDestination` show it.
