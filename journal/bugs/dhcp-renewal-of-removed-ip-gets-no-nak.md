# The renewal of a removed IP gets no NAK

**Found** by a tester (a model).

**Cause:** a client renews from its leased address, and the port's policy dropped that frame before the DHCP server saw it. The guest had no usable address for up to an hour.

**Fix:** a DHCP request that the policy refuses for its source IP goes to the rack's own server, and nowhere else.

**Tests:** `forwarding/dhcp_renewal_of_removed_ip_gets_no_nak`, `TestRenewalGetsTheMTUOfThePortOrANak`.
