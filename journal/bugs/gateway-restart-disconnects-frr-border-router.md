# The restart of one of two gateways disconnects an FRR border router

Found by a tester (a model).

**Promise:** X14: the loss of one reflector changes nothing while another has the speaker. R12, C30.

**Trigger:** FRR 8.4.4 has the L3 VNI in its default VRF, and peers with two gateways, as docs/third-party-switches.md advises. The gateway whose routes it prefers gets SIGTERM, and is started again. No other fault.

**How it showed:** 0 of 24 flows from FRR reach the VM, during the stop and 15 s after the return. FRR keeps every route, but `show evpn rmac vni all` is empty. `clear bgp *` repairs it.
4 of 4 runs; the control, which restarts the other gateway, passes.

**Cause:** a defect of FRR that the documents do not list. When the best path changes to the other gateway's, with an equal next hop, `zebra` logs `RMAC ... delete` for each switch, and never adds them again.
That it counts a next hop's users by prefix is inferred. `maximum-paths ibgp 1` does not help. A VRF device was not tried, because the kernel lacked it.
The gateways meet the defect because both export the same RD and next hop, and do not ask a client to retain routes across their restart. `TestBorderRoutersConnectNetworkToOutside` has only one gateway.

**Fix:** each gateway advertises [an anchor route per switch](../frr-anchor-routes.md), whose best path never changes. That entry has the cause in FRR's source.

**Tests:** `test/bugs/gateway/gateway_restart_disconnects_frr_border_router.py`, `TestEachGatewayAndSwitchHasAnchorsOfItsOwn`.
