# Small offloaded segments take more than their share of reads

Found by a tester (a model): 64 guests with a segment size of 8 gave another tenant a p99 of up to 770 ms. Cause: each port got at least one read per round, of up to 8,190 frames, and the excess was never charged.

Fix: a port repays its excess in the next rounds. That alone would let all 64 be due in one round, so a tenant segment's round also ends at twice its share. That limit alone would starve the ports that come last.
The p99 fell from 319 ms to 36, 35 and 33 ms. Tests: `isolation/small_segments_stall_other_tenant`, `driver.TestOffloadedFramesCountTowardsTheShareOfTheirTenant`.
