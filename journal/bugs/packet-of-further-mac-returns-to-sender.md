# A packet from a further MAC is routed back to its VM

Found by a tester (a model). A forwarding guest would send it again until its TTL ends.

Cause: a declaration names only the VM's own MAC.

Fix: the rack gives such a packet that MAC as its source. An ICMP error for it then goes to that MAC too. Listing up to 512 further MACs in each declaration would change a stored record.

Tests: `forwarding/packet_of_further_mac_returns_to_sender`.
