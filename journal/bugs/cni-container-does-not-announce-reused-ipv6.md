# A container with `allowAnyIP` does not announce a reused IPv6 address

Found by a tester (a model).

**Promise:** H17: an IP that moves to another MAC is corrected, even if the new owner is silent. A12.

**Trigger:** CNI DEL and ADD with `allowAnyIP: true`, where the IPAM gives the new container the addresses of the deleted one. No fault.

**How it showed:** ADD succeeds, and a peer reaches the IPv4 address at once. It sends to the deleted MAC for the IPv6 address for 24 to 44 s, until its own neighbor entry has expired.
4 of 4 runs; the control, without `allowAnyIP`, passes. In one experiment a second IPv4 address was not corrected either.

**Cause:** `addPort` (plugins/evpn-cni/main.go) then tells the rack only the first IPv4 address. `applyResult` (container.go) adds the others with `IFA_F_NODAD` and without `ndisc_notify` or `arp_notify`,
so no frame names them. A peer with a cached entry sends no request that would start a search.

**Not fixed.**

**Test:** `test/bugs/lifecycle/cni_container_does_not_announce_reused_ipv6.py`.
