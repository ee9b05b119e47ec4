# With neighbor suppression, FRR keeps answering with the former owner of an IP

Suspected by an independent tester (a model), and reproduced during the fix.

- **Promise:** H17.
- **Trigger:** No fault. FRR's VXLAN port has `neigh_suppress on`. A VM's service IP moves to a host behind FRR, which sends three gratuitous ARPs.
- **Expected:** Another host behind FRR resolves the IP to the new owner.
- **Got:** 6 of 6 resolutions give the VM's MAC. `--control`, without suppression, passes.
- **Cause:** Linux sends no gratuitous ARP to such a port (`br_do_proxy_suppress_arp`), and answers requests from the exported route. So no switch saw a claim or a request, and none verified the owner.

Tests: `test/bugs/forwarding/neighbor_suppression_keeps_former_owner.py`.

## Fix

A third party's IP packet to a VM starts the verification that a request would have (internal/edge/learning/thirdparty.go). An owner that does not answer loses the IP, and the gateway withdraws its route.

Cost: a map lookup per VXLAN frame, the IPv4 index of each tenant segment that gets VXLAN, and one probe per destination IP and switch every 5 s.
A host that has the old answer keeps it until its own cache entry fails. `TestThirdPartyPacketVerifiesItsDestination` fails without the fix.
