# Lowering the egress rate disconnects a busy guest

Found by a tester (a model): after `vm update` from 100Mbit to 100kbit, no new frame arrived for over 21 s. Cause: the 312 KB that the former rate had queued drained at the new one, and meanwhile the queue was full.

Fix: each release first drops the tail that the present rate would not have queued. Tests: `forwarding/lowered_egress_rate_blocks_guest`, `rack.TestLowRateBoundsTheQueueAndSparesControlProtocols`.
