# A delayed frame is routed in the next network of its VNI

**Promise:** S1. **Found** by a developer (a model), by reading; then shown on real processes.

**Showed:** a bridged tenant sent to the gateway's MAC over a link with 4 s of delay. Its VM was detached, the VNI became a subnet, and a server of that network got the datagrams.

**Cause:** the gateway took the network from its present table.

**Fix:** it routes no frame [from before the subnet's last change](../dated-unicasts.md).

**Tests:** `isolation/delayed_frame_is_routed_in_next_network`, `edge.TestGatewayRoutesNoFrameFromBeforeItsSubnet`.
