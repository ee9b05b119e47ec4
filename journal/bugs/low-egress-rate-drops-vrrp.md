# VRRP does not pass the queue at the lowest egress rate

Found by a tester (a model): 7 to 9 of 100 advertisements were lost at 100kbit. Cause: a control frame could be 100 ms ahead of the rate, but one data frame takes 111 ms there.

Fix: control frames have a token bucket of their own, and still count against the data, so the sum keeps the rate. A larger burst would only have moved the limit to a larger MTU.
Tests: `forwarding/low_egress_rate_drops_vrrp`, `rack.TestLowRateBoundsTheQueueAndSparesControlProtocols`.
