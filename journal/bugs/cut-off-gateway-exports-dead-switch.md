# A cut-off gateway advertises VMs through a dead switch

Found by a tester (a model).

**Promise:** B2, R12, C29.

**Trigger:** FRR with only the L3 VNI peers with two gateways. A VM's designated forwarder dies, and FRR moves to the surviving switch. One gateway is then cut off from the switches and the mesh, and keeps its session with FRR.

**How it showed:** that gateway changes the next hop of the VM's type 2 route back to the dead switch. FRR installs both next hops, and 0 of 24 flows work, 3 s and 18 s into the cut.
About half are hashed to the dead switch. The others fail because FRR 8.4 [deletes the surviving switch's Router's MAC](gateway-restart-disconnects-frr-border-router.md) at that change. 4 of 4 runs; the control, with the cut alone, passes.

**Cause:** a gateway that hears no switch of a rack has no `aliases`, so `exportAttachments` (internal/interop/gateway/export.go) elects the next hop among all attachments, also those that it knew to have failed.
The type 2 routes stay so that a speaker numbers a move above them, but their second label makes them host routes, which no per-ES withdrawal invalidates at a border router.

**Fix:** while a gateway knows no usable switch of a rack, its routes in a shared subnet have LOCAL_PREF 50, so those of any other gateway win. Their next hop stays among the switches that were usable last.
That also covers a VM that has moved since the cut.

**Rejected:** to drop the second label. A border router would then lose every VM when all gateways are cut off from switches that still forward.

**Cost:** the failure of a rack's last link updates each of its routes in a shared subnet. Bridged tenant segments still need only the per-ES withdrawal.

**Tests:** `test/bugs/gateway/cut_off_gateway_exports_dead_switch.py`, `TestCutOffGatewayExportsLastUsableSwitchAsLastResort`.
