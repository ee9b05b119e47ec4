# A restart of the destination's rack process leaves a migrated macvlan unreachable

Found by an independent tester (a model). `test/bugs/lifecycle/restart_leaves_migrated_macvlan_unreachable.py` shows it.

- **Promise:** B3, H15, H17.
- **Trigger:** A guest migrates with a silent macvlan in the subnet of its `eth0`, with `rp_filter=2` and `arp_ignore=1`. The destination's rack process restarts before a client sends to the macvlan.
- **Got:** The macvlan's MAC stays in the old rack. Its IP answers 0 of 130 pings.
- **Runs:** 2 of 2 fail, and so does one with the restart 10 s after the migration. `--control` passes.
- **Cause, from the code:** After a restart, `mayBeStandby` (internal/rack/routedreplies.go) is true for every silent further MAC, so [the reply is dropped](dropped-probe-reply-leaves-ip-unreachable.md) again.
- **Earlier builds:** 9b0f4c1 passes (3 runs). 0e3c786 fails too (1 run).

**Open.** After a restart the rack cannot tell this guest from [an idle standby](restart-probe-changes-neighbor-caches.md), whose bug needs no migration and gives the traffic to another guest.

**Fixed in 0.4** by [another form of probe](../address-probe.md).
