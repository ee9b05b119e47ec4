# A rack process of 0e3c786 refuses an interface for 2 s after an upgraded one has detached it

**Open.** It needs two rack processes of different releases on one machine, and an orchestrator that moves one `interface` between them by `detach` and `attach`.

**Got:** the attach fails with `another VM is attached to it`. A repetition after 2 s succeeds, and so does an attach at the source.

**Cause:** as for [`evpn vm migrate`](interface-guest-cannot-migrate-to-old-rack.md), which is fixed. A `detach` does not name its destination, so the source cannot know that it is old.

**Why it is not fixed:** closing the device at every `detach` would bring back the [outage of concurrent migrations](concurrent-migrations-disconnect-vms.md) for good, to spare a retry during one upgrade.
The request is the same for an old and an upgraded destination, the old one fails unless the device is closed by then, and it neither retries nor contacts the source. So the source must close it for both or for neither.
No command is involved that could tell them apart. An orchestrator that knows can set `close_device` in `/v1/vm/migration/begin`.

Found by a developer (a model) while fixing `evpn vm migrate`. `test/bugs/operator/old_rack_refuses_detached_interface.py` shows it.
