# A delayed ARP request reaches the next tenant

**Promise:** S1. Found by a tester (a model).

**Showed:** an ARP request for a learned IP of an unmanaged VM was delayed by 4 s, on the link or in the tunnel. Both VMs were detached. A VM with another MAC and IP, attached 2 s later, got the request. It is no regression: 0.4 and a7c49262 fail too.

**Cause:** `newSearchPacket` appends the request to a probe without its send time. `ReceiveVerificationRequest` gives it the present time, and the silent owner makes the switch flood it.

**Fix:** the probe has the send time of the request that it carries, and the flood keeps it.

**Test:** `isolation/delayed_arp_request_reaches_next_tenant`.
