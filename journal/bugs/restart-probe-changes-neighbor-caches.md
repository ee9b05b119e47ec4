# A restart of a standby's rack process directs a service IP's traffic to the standby

Found by an independent tester (a model). `test/bugs/lifecycle/restart_probe_changes_neighbor_caches.py` shows it.

- **Promise:** H14, H17.
- **Trigger:** After a failover, the standby keeps its macvlan and the service IP, with `arp off`. Its rack process restarts 3 s later.
- **Got:** The client's neighbor entry changes to the MAC of the standby's `eth0`. The standby gets 40 of 40 datagrams, and the owner none.
- **Runs:** 4 of 4 fail. `--control` passes.
- **Cause, from the code:** The restored further MAC gets subnet probes, and the guest sends its ARP request through `eth0`, as in [the earlier bug](subnet-probe-changes-neighbor-caches.md). `isRoutedProbeReply` (internal/rack/probes.go) drops that only for a superseded MAC.
- **Earlier builds:** 9b0f4c1 fails too (3 runs). 0e3c786 passes (1 run), so this is a regression since the release.

## Fix

The drop [depends on a recent probe of that IP](subnet-probe-changes-neighbor-caches.md#fix). Test: the script.
