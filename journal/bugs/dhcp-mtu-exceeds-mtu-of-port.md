# A lease has an MTU that the port cannot carry

**Found** by a tester (a model).

**Cause:** the offer had the underlay's largest MTU. The host's end of a veth drops larger frames without an error, so TCP hung.

**Fix:** leases and router advertisements of an `--interface` have at most the MTU that it had when it was opened. A later change of the interface applies at the next start or attach.

**Tests:** `forwarding/dhcp_mtu_exceeds_mtu_of_port`, `TestRenewalGetsTheMTUOfThePortOrANak`.
