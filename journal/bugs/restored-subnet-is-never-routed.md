# A subnet that changed after a backup is never routed after a restore

Found by an independent tester (a model). `test/bugs/operator/restored_subnet_is_never_routed.py` shows it.

- **Promise:** a subnet is routed after a successful `add-subnet`.
- **Trigger:** a subnet is removed after a backup, and the whole fabric restarts from that backup. The rack processes keep their stores.
- **Cause:** the rack has the later version, and so [stops its switches](../routing-isolation.md) from routing the subnet. `add-subnet` matched the restored table, and wrote nothing.

**Fixed** with [the same change](later-subnet-change-loses-to-earlier-one.md). Until that call the subnet stays unrouted, which is the safe side.
