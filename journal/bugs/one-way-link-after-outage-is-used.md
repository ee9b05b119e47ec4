# A cut-off switch uses a one-way link after an outage

**Found** by a tester (a model), in 0.4. A link returns in one direction after a full outage, while its switch has no reflector and no other path. 10 s later the switch still sent 40 of 50 frames on it.

**Cause,** by the tester's reading: `oneWayDetector.recordUnheard` does not count a link that was silent in both directions before.

**Fix.** That reset repairs [a wrong answer](cut-off-switch-sends-on-one-way-link.md#a-wrong-answer-from-this-fix): a link that is repaired and slow gives the same reports after the same gap.
But only for its round trip. So 120 uninterrupted reports, about 5 s, now count whatever has preceded them.

**Tests:** `core/one_way_link_after_outage_is_used`, `TestReportsAfterAnOutageCountOnceTheyOutlastAnyDelay`.
