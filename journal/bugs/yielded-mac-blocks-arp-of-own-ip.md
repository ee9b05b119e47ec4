# After a failover of its further MAC, a guest's ARP from its own IP is dropped

Found by an independent tester (a model). `test/bugs/lifecycle/yielded_mac_blocks_arp_of_own_ip.py` shows it.

- **Promise:** H1.
- **Trigger:** A guest with the default sysctls starts a macvlan, which answers an ARP request for the IP of `eth0`, 192.168.0.2. The macvlan fails over after 1.3 s. The guest then resolves 192.168.0.1. There is no fault.
- **Got:** Its ping has no reply. With repeated pings, the first reply came after 4.0 s (1 run).
- **Runs:** 3 of 3 fail. `--control` passes.
- **Cause, from the code:** `isRoutedProbeReply` (internal/rack/probes.go) does not check that `yieldFloatingMAC` has sent a probe, and `furtherIPs` has the guest's own IP.
- **Earlier builds:** 9b0f4c1 (2 runs) and 0e3c786 (1 run) pass, so this is a regression of bcc0b23e.

## Fix

The drop [depends on a recent probe of that IP](subnet-probe-changes-neighbor-caches.md#fix). Test: the script.
