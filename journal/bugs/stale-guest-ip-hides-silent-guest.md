# A silent guest that has held a second IP stays unknown after a rack outage

Found by an independent tester (a model). It is the remainder of [a silent guest's outage](silent-guest-stays-unknown-after-rack-outage.md), and has a low priority.

- **Promise:** H12, H14.
- **Trigger:** An unmanaged guest without `--ip` announces a service IP and removes it, as keepalived does. Its rack process is then down until the address has timed out.
- **Expected:** The guest answers a probe for its own IP, and is learned again.
- **Got:** The address is still withdrawn 10 s after the restart. A client's pings are answered.
- **Runs:** 3 of 3 fail. `--control` passes.
- **Cause:** `recordGuestIP` keeps only the IP that the guest has claimed last, so `probeGuest` asks only for the removed one.
- **0e3c786:** fails too.

## Fix

The rack keeps the guest's first IP and its latest three, and asks for each.

Cost: up to four ARP requests to the guest for a probe without an IP.

Tests: `TestProbeWithoutIPUsesFirstAndLatestGuestIPs`, `test/bugs/lifecycle/stale_guest_ip_hides_silent_guest.py`.
