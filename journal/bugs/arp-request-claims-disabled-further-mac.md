# A guest's own ARP request claims a further MAC that it has disabled

Found by an independent tester (a model). `test/bugs/lifecycle/arp_request_claims_disabled_further_mac.py` shows it.

- **Promise:** B3, C14, H15.
- **Trigger:** a macvlan with `rp_filter=2` fails over to a partitioned rack, and back. The standby sets its macvlan down. One of its sockets still sends from the service IP to the other host address of the /30, which no guest has. The partition heals.
- **Got:** the address moves to the standby's rack, and is still there 13 s after the heal. The silent primary gets 0 of 80 datagrams. The client's neighbor entry is permanent, because the standby's ARP requests would change it in any build.
- **Runs:** 3 of 3 fail. `--control` passes.
- **Cause, from the code:** `handleRoutedProbeReply` (internal/rack/probes.go) takes any ARP request from the service IP for that address as a reply, although a disabled macvlan receives no probe. The superseded primary gets no subnet probe, so it does not reclaim the address.
- **Earlier builds:** 9b0f4c1 (2 runs) and 0e3c786 (1 run) pass, so this is a regression of ce32aaf7.

**Fix:** that change is undone. Test: the script.
