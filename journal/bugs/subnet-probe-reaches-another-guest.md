# The probe of a macvlan changes its neighbor cache, and causes ICMP errors to another guest

Found by an independent tester (a model).

- **Promise:** H14.
- **Trigger:** No fault. A guest with a silent macvlan that has `rp_filter=2` migrates. Another guest has the other host address of the /30.
- **Got:** The macvlan gets a correct neighbor entry for that guest, which receives 6 ICMP errors for datagrams that it has not sent.
- **Cause:** `writeSubnetProbe` (internal/rack/probes.go) uses a source IP that another guest may own, and the rack forwards the responses.
- **0e3c786:** Not affected, nor is 012c370. There the macvlan does not follow the migration.

Tests: `test/bugs/forwarding/subnet_probe_reaches_another_guest.py`.

**Fixed in part:** the rack drops those ICMP errors. The script stays an expected failure for the neighbor entry, which is correct.
An ARP probe from 0.0.0.0 would create none, but a guest that is testing that address takes it for a conflict. Without any probe the macvlan stays unreachable, which is worse.

That probe was built, with the probe MAC as its sender, and discarded. This script and `macvlan_with_rp_filter_stays_in_old_rack.py` pass with it (1 run each), because neither has a guest that tests its address.
But H14 also forbids a conflict. A guest that is testing its address ignores the other two forms, so it would get this one, and the rack cannot tell it from a silent macvlan before its first ARP probe.
With the macvlan's own MAC as the sender there is no conflict, but the answer stays in the guest.

**Fixed in 0.4** by [another form of probe](../address-probe.md).
