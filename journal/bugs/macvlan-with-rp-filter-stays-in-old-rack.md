# A silent macvlan with a reverse-path filter stays in the old rack after a migration

Found by an independent tester (a model).

- **Promise:** B3, H15.
- **Trigger:** No fault. A guest migrates with a macvlan in bridge mode, whose MAC is in `macs`. The macvlan's network namespace has only IPv4, `rp_filter=2` and no default route.
- **Expected:** The MAC follows within 1 s.
- **Got:** The VM is `durable`, but the further MAC stays in the old rack and answers 0 of 30 pings. In a longer run it was still there after 35 s.
- **Runs:** 3 of 3 fail. `--control`, with `rp_filter=0`, passes.
- **Cause:** `writeProbe` (internal/rack/probes.go) sends two forms. A macvlan's answer to `AppendSelfProbe` does not reach the port, and the filter drops the probe from 169.254.255.1, to which there is no route.
- **0e3c786:** fails too.

Tests: `test/bugs/lifecycle/macvlan_with_rp_filter_stays_in_old_rack.py`.

## Fix

A further MAC whose announcement is pending, and that has ignored both forms of ARP, gets an empty UDP datagram to port 9 from another address of its /30 (`writeSubnetProbe`).
That passes the filter. Its ICMP error, or its ARP request for that address, is a frame from the MAC.

Two forms of ARP were rejected: one from the subnet overwrites a cache entry, and one from 0.0.0.0 with another sender MAC is an address conflict (RFC 5227).

Cost: the host at that other address may get a stray ICMP error. A macvlan that also drops UDP silently, or has no route to that address, must still send a frame.
`TestFurtherMACThatIgnoresARPIsProbedFromItsSubnet` fails without the fix.
