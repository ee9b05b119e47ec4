# A test of coalescing fails when two random ports have one hash

**Found** in a run of the package's tests. It is a defect of the test.

**How it showed:** `TestShorterDatagramEndsACoalescedMessage` failed in 8 of 3,000 runs.

**Cause:** it counts the messages for two interleaved destinations with ephemeral ports. The sender finds a destination's last message by a hash of 8 bits, and a collision only costs coalescing.

**Fix:** the test chooses ports with different hashes. Its assertions are unchanged, and 3,000 runs pass.
