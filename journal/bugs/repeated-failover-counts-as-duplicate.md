# Repeated failovers of a further MAC count as a duplicate address, and are delayed

Found by an independent tester (a model).

- **Promise:** B3, C17, H15.
- **Trigger:** A further MAC fails over between two racks about once a second, 22 times. It is never alive in both.
- **Expected:** Each failover takes under 1 s, and no duplicate is reported.
- **Got:** The switches log `duplicate address` 4 times. From about the 17th failover, some take 2 to 6 s.
- **Runs:** 5 of 5 have the warnings, and 3 of them a late move. `--control`, which attaches the standby port again before each failover, passes.
- **Cause:** From the code: `admitPortFrame` (`internal/rack/activity.go`) continues the stay of a superseded MAC, however long it was silent. `claimAddress` (`internal/edge/learning/learn.go`) therefore counts each return as a conflict. The count ends only after a minute without one.
- **0e3c786:** fails too.

## Fix

A stay ends on evidence of absence. A frame of a superseded, unmanaged MAC begins a new stay if the guest has missed two probes for 200 ms, has a known IP, and the frame is no late answer (`wasAbsent`).

The first version hid a real duplicate: two macvlans with `rp_filter=1` ignore ARP probes, and caused 0 warnings instead of 4. A superseded further MAC now also gets the
[subnet probe](subnet-probe-reaches-another-guest.md), and that case has 2 warnings (one run each).

**Cost:** a duplicate that ignores all three forms, and sends less often than every 200 ms, looks like failovers. It is no longer reported or damped.

Tests: the script, `TestReturnAfterMissedProbesBeginsStay`.
