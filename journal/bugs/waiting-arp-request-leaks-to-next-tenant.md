# A waiting ARP request is flooded to the next tenant

Found by a tester (a model). Cause: the copy that waits for the probes of a silent owner lost its send time, so it looked younger than the next tenant's port.

Fix: the copy keeps it. The same mistake was in a frame that a switch returns to its rack after a review; the rack now drops that once its sender has left. Test: `isolation/waiting_arp_request_leaks_to_next_tenant`.
