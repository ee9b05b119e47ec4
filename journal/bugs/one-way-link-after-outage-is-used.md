# A cut-off switch uses a one-way link after an outage

**Found** by a tester (a model), in 0.4. A link returns in one direction after a full outage, while its switch has no reflector and no other path. 10 s later the switch still sent 40 of 50 frames on it.

**Cause,** by the tester's reading: `oneWayDetector.recordUnheard` does not count a link that was silent in both directions before.

**Not fixed,** and not attempted yet.

**Test:** `core/one_way_link_after_outage_is_used`, an expected failure.
