# A subnet probe directs a service IP's traffic to its former owner

Found by an independent tester (a model). `test/bugs/lifecycle/subnet_probe_changes_neighbor_caches.py` shows it.

- **Promise:** H14, H17.
- **Trigger:** a macvlan fails over, and back 0.5 s later. The idle standby keeps its macvlan and the IP, with `arp off`. There is no fault. A failback after 3 s passes.
- **Got:** the client's neighbor entry for the service IP changes to the MAC of the standby's `eth0`. The standby gets 40 of 40 datagrams, and the owner none.
- **Runs:** 3 of 3 fail. `--control` passes.
- **Cause, from the code:** `yieldFloatingMAC` calls `probeKnownIPs`, which sends a subnet probe. The guest routes its reply through `eth0`, and broadcasts an ARP request with the service IP and that MAC. `HandlePortFrame` (internal/rack/ports.go) forwards it.
- **Earlier builds:** 9b0f4c1 fails too, and 0e3c786 passes, in 1 run each, so this is a regression since the release.

## Fix

A probe must change nothing in other guests. For 3 s after a subnet probe of [a possible standby](dropped-probe-reply-leaves-ip-unreachable.md#fix), the rack drops such a request (internal/rack/routedreplies.go). It then sends that IP no further subnet probe, which would be useless, so the drops end.
A first version judged by the MAC's state instead. It [missed a pending MAC](restart-probe-changes-neighbor-caches.md), and [dropped requests without any probe](yielded-mac-blocks-arp-of-own-ip.md).

**Cost:** the same request for another reason is dropped too, once per IP and for up to 3 s.

Tests: the script, `TestARPRequestCausedByProbeOfYieldedMACIsDropped`, `TestRoutedReplyEndsSubnetProbesOfPendingMAC`.
