# A further MAC that fails over without a reflector stays in its old rack

Found by an independent tester (a model).

- **Promise:** B3, C14, H15.
- **Got:** A macvlan with `rp_filter=2` fails over with one gratuitous ARP, 1.2 s before the only reflector returns. Its address stayed in the old rack in 8 of 8 runs, and in 7 it got none of 80 datagrams.
- **Cause:** After 1 s the gratuitous ARP is too old for a claim, and no probe causes another frame from the MAC. The guest routes its reply to the [subnet probe](macvlan-with-rp-filter-stays-in-old-rack.md) through `eth0`, which is in the same subnet.
  A capture has 49 subnet probes, and 2 ARP requests for their source, both from the port's own MAC.
- **0e3c786:** fails too.

## Fix

The reply to a subnet probe counts for the probed MAC, also if it has the port's own MAC (`handleRoutedProbeReply`, internal/rack/probes.go). It is the ICMP error, or an ARP request for the probe's source, from the probed IP.
The MAC must be pending, and the guest must have sent from it in this stay, so such a frame begins no stay. The rack sends no additional probe.

Tests: `test/bugs/guests/failover_with_rp_filter_is_lost.py`, which passes 8 of 8 runs, and `TestSubnetProbeReplyFromPortMACDatesFurtherMAC`.

**Open remainder:** with `arp_announce=2` the ARP request has the IP of `eth0`. A guest that has deleted the macvlan can send the same request, so it is no evidence.
`test/bugs/guests/failover_with_arp_announce_is_lost.py` shows it. By the code, a macvlan in the subnet of `eth0` must also send a frame after a migration.
