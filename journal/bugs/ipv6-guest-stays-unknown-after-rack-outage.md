# A silent IPv6-only guest stays unknown after a long outage of its rack process

Found by an independent tester (a model).

- **Promise:** H12, H14.
- **Trigger:** The rack process of an unmanaged `--interface` guest without IPv4 is down until the address has timed out and is collected. That takes over 15 minutes with the default settings.
- **Expected:** The guest is learned again.
- **Got:** It stays `pending`. It is alone in its rack, and 0 of 50 pings are answered.
- **Runs:** 3 of 3 fail. `--control`, in which the tombstone is not collected, passes.
- **Cause:** `recordGuestIP` (`internal/rack/probes.go`) saves only IPv4 addresses, and the bindings are collected with the tombstone. So `listKnownIPs` (`internal/rack/unseen.go`) has no IP to probe.
- **0e3c786:** fails too.

## Fix

The rack saves IPv6 addresses as [probe targets](silent-vlan-guest-ages-out.md), also for further MACs.

**Cost:** one write of the VM's file for each new address, and after the fourth at most one a second.

Tests: the script, `TestGuestWithoutUntaggedARPIsProbed`.

The script is `test/bugs/lifecycle/ipv6_guest_stays_unknown_after_rack_outage.py`.
