# A further MAC that fails over without a reflector stays in its old rack

Found by an independent tester (a model).

- **Promise:** B3, C14, H15.
- **Got:** A macvlan with `rp_filter=2` fails over with one gratuitous ARP, 1.2 s before the only reflector returns. Its address stayed in the old rack in 8 of 8 runs, and in 7 it got none of 80 datagrams.
- **Cause:** After 1 s the gratuitous ARP is too old for a claim, and no probe causes another frame from the MAC. The guest routes its reply to the [subnet probe](macvlan-with-rp-filter-stays-in-old-rack.md) through `eth0`, which is in the same subnet.
  A capture has 49 subnet probes, and 2 ARP requests for their source, both from the port's own MAC.
- **0e3c786:** fails too.

## Open: an attempt failed

ce32aaf counted the reply from the port's own MAC for the probed one, if that was pending and had sent in this stay. The script passed 9 of 9 runs.
But the reply proves only that the guest has the IP: an idle standby [took the MAC from its owner](arp-request-claims-disabled-further-mac.md), for good. It was undone, because this bug ends with the MAC's next frame.
With `arp_announce=2` the reply has not even that IP.

Tests: `test/bugs/lifecycle/failover_with_rp_filter_is_lost.py`, `test/bugs/lifecycle/failover_with_arp_announce_is_lost.py`.

**Fixed in 0.4** by [another form of probe](../address-probe.md).
