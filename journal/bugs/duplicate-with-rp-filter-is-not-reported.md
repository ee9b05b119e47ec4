# A duplicate MAC of guests with a reverse-path filter is not reported

Found by an independent tester (a model).

- **Promise:** C17, O29.
- **Script:** `test/bugs/lifecycle/duplicate_with_rp_filter_is_not_reported.py`.
- **Trigger:** No fault. Two guests with `rp_filter=2` and no default route have the same macvlan MAC, and the same virtual MAC of VRRP. Each sends one frame per second from both.
- **Got:** `evpn duplicates` lists neither after 15 s, in 3 of 3 runs. The address changes its rack at every frame, without backoff. A port's own MAC with `arp_ignore=8` does the same (one run). `docs/hosts.md` states this limit. `README.md` states it only for further MACs, and `docs/operations.md` omits it.
- **Cause:** `wasAbsent` (`internal/rack/silence.go`) takes unanswered probes for absence. A virtual MAC gets no subnet probe, and a macvlan in the subnet of `eth0` sends no answer from its own MAC.
- **0e3c786:** passes, as does 9e7446b. It is a regression of 9927460.

## Fix

An unanswered probe is no evidence of absence. `wasAbsent` is removed, so a superseded MAC that sends again continues its stay, and the switches count a conflict. The documents no longer have the exception.

**Cost:** [repeated failovers](repeated-failover-counts-as-duplicate.md) count as a duplicate again.

Tests: the script, `TestReturnAfterMissedProbesContinuesStay`.
