# Packets that the gateway holds reach the next tenant of their VNI

Found by a tester (a model), with no fault. A VM of blue sent to an absent host and was detached, and its VNI went to red. When the host appeared within the 3 s of the hold, red's VM with that IP got 10 of 10 datagrams.

Cause: `route` looked up the network of the sender's VNI again at the release.

Fix: `advanceSearch` drops a held frame whose origin has changed networks. It does so before the ICMP error of an expired search too, which would quote the packet to the next tenant.
The same mistake was in the probes: a search went on broadcasting blue's IP into a tenant segment that had left blue. It now ends.

Tests: `isolation/held_packets_leak_to_next_tenant`, `irb.TestHeldFrameKeepsTheNetworkOfItsArrival`, `irb.TestSearchEndsWhenItsSubnetLeavesTheNetwork`.
