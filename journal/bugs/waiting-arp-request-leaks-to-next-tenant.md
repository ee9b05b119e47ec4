# A waiting ARP request reaches the next tenant

Found by a tester (a model), with no fault and no reused MAC. A managed client asks for the IP of an unmanaged server that has just been detached, and is detached 10 ms later.
A VM that is attached to the VNI 20 ms after that gets the request, with the client's MAC, IP and padding. After 1 s it gets none. 0.4 has it too.

Cause: the request waits in `bindingTask.waiting` while the switch probes the server. `NeighborCache.floodRequests` then floods it without a test of its sender.
The flood has a new send time, so the rule that a port gets no broadcast from before its attach does not stop it. [The list of queues](egress-queue-leaks-to-next-tenant.md#the-other-queues) lacks this one.

Not fixed.

Test: `isolation/waiting_arp_request_leaks_to_next_tenant`.
