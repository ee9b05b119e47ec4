# Repeated failovers of a further MAC count as a duplicate address, and are delayed

Found by an independent tester (a model).

- **Promise:** B3, C17, H15.
- **Trigger:** A further MAC fails over between two racks about once a second, 22 times. It is never alive in both.
- **Expected:** Each failover takes under 1 s, and no duplicate is reported.
- **Got:** The switches log `duplicate address` 4 times. From about the 17th failover, some take 2 to 6 s.
- **Runs:** 5 of 5 have the warnings, and 3 of them a late move. `--control`, which attaches the standby port again before each failover, passes.
- **Cause:** From the code: `admitPortFrame` (`internal/rack/activity.go`) continues the stay of a superseded MAC, however long it was silent. `claimAddress` (`internal/edge/learning/learn.go`) therefore counts each return as a conflict. The count ends only after a minute without one.
- **0e3c786:** fails too.

## Open: two attempts failed

1. A frame of a superseded, unmanaged MAC began a new stay if the guest had missed two probes of a known IP for 200 ms. That hid a real duplicate:
   two macvlans with `rp_filter=1` ignore ARP probes, and caused 0 warnings instead of 4.
2. 9927460 also sent a superseded further MAC the [subnet probe](subnet-probe-reaches-another-guest.md). The script passed, and that case had 2 warnings (one run each).
   But [other duplicates](duplicate-with-rp-filter-is-not-reported.md) were neither reported nor damped, and [a standby router forwarded the probe](standby-router-forwards-subnet-probe.md), each in 3 of 3 runs.

Both are undone. An unanswered probe is no evidence of absence, and an unreported duplicate is worse than a delayed failover.

Test: `test/bugs/lifecycle/repeated_failover_counts_as_duplicate.py`, an expected failure.

**Fixed in 0.4** by [another form of probe](../address-probe.md).
