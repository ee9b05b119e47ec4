# K42: two tenant segments use up a rack's rate of broadcasts or learning

- **Promise:** tenant isolation, S14.
- **Trigger:** Guests of two or more tenant segments in one rack each send at their own limit.
- **Got:** A third tenant segment loses most of its broadcasts, ARP requests included.
- **Cause:** The rack's bucket, of twice a tenant segment's rate, served whoever came first.

## Fix

A tenant segment has a reserve of 1/16 of its rate and burst, with which it may overdraw the rack's bucket by one more burst. The overdraft delays the others' next tokens, so the rack's rate is unchanged.
Giving priority to a tenant segment whose own bucket is full does not work: with three or more flooding, each gets less than its rate, so all their buckets are full.

Cost: 16 bytes per tenant segment. More than 32 flooding tenant segments in one rack still use up its rate.

Tests: `test/bugs/forwarding/k42-two-tenants-use-up-rack-rate.py`, `edge.TestSeveralTenantsAtTheirRateSpareAnother`.
