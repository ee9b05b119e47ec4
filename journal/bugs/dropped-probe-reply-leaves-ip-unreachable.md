# The drop of a routed probe reply leaves a migrated macvlan unreachable

Found by an independent tester (a model). `test/bugs/lifecycle/dropped_probe_reply_leaves_ip_unreachable.py` shows it.

- **Promise:** B3, H15, H17.
- **Trigger:** A guest migrates with a silent macvlan in the subnet of its `eth0`, with `rp_filter=2` and `arp_ignore=1`. There is no fault.
- **Got:** The macvlan's MAC stays in the old rack. Its IP answers 0 of 130 pings in the next 18 s.
- **Runs:** 3 of 3 fail. `--control` passes, and so does `rp_filter=0`.
- **Cause, from the code:** `consumeRoutedProbeReply` (internal/rack/routedreplies.go) drops the only frames that show the IP in the new rack, and `admitSubnetProbe` refuses every later probe.
- **Earlier builds:** 9b0f4c1 passes (2 runs) with the MAC in the new rack, so this is a regression of a07d277c. 0e3c786 fails too (1 run). The README lists such a guest as a known issue.

The outage lasted 20 to 50 s in 5 longer runs, against 3 to 5 s on 9b0f4c1. The drop also took all 80 datagrams of [a failover without reflectors](failover-with-rp-filter-is-lost.md), which 9b0f4c1 delivered. That script's expected failure hid it.

## Fix

The rack drops the request only for a superseded MAC, and for one that has been silent since a restart of the process (`mayBeStandby`). The failover's datagrams arrive again. Test: the script.

**Remainder, from the code:** the owner and [an idle standby](restart-probe-changes-neighbor-caches.md) send the same request. So a standby that keeps the IP and migrates still draws its traffic.
