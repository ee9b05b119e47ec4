# A silent further MAC stays unknown after a long outage of its rack process

Found by an independent tester (a model). It is the remainder of [a silent guest's outage](silent-guest-stays-unknown-after-rack-outage.md), and has a low priority.

- **Promise:** H12, H14, H15.
- **Trigger:** A guest has a macvlan with an IPv4 address, whose MAC is in `macs`. Its rack process is down until the addresses have timed out.
- **Expected:** Both MACs are learned again.
- **Got:** The VM is `durable`, but the further MAC is still withdrawn 10 s later. A client's pings to it are answered, 10 of 10.
- **Runs:** 3 of 3 fail. `--control`, with an outage of 1 s, passes.
- **Cause:** `admitPortFrame` records IPs only for the port's own MAC, and `probeGuest` completes only its probes. A probe without an IP is not written to the port.
- **0e3c786:** fails too.

## Fix

The rack saves the last IPv4 address of each further MAC, and probes with it. One list for all MACs of a port was rejected: Linux would answer for the VM's own IP from the macvlan.

Tests: `test/bugs/lifecycle/further_mac_stays_unknown_after_rack_outage.py`.
