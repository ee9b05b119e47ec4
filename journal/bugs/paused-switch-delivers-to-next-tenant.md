# A paused switch delivers a unicast to the next tenant

**Promise:** S1. **Found** by a developer (a model), by reading; then shown on real processes.

**Showed:** datagrams waited in the socket of a paused ingress or egress, while both VMs were detached. A new VM with the destination's MAC got them.

**Cause:** only a multicast had a send time.

**Fix:** [a unicast has one too](../dated-unicasts.md), and a port gets none from before its attach.

**Tests:** `isolation/paused_switch_delivers_to_next_tenant`, `rack.TestGuestGetsNoUnicastFromBeforeItsAttach`, `rack.TestRackDatesUnicastOfDeviceWithBacklog`, `edge.TestTunneledUnicastHasTheTimeOfItsSender`.
