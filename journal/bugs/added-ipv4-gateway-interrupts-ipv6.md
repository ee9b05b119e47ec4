# Adding an IPv4 gateway interrupts IPv6

**Found** by a tester (a model).

**Cause:** any change of a subnet's gateways sent a router advertisement with zero lifetimes for every prefix, so systemd-networkd removed its address and repeated DAD.

**Fix:** only the prefixes that the new state lacks are withdrawn.

**Tests:** `forwarding/added_ipv4_gateway_interrupts_ipv6`, `TestOnlyRemovedPrefixesAreWithdrawn`.
