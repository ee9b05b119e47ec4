# A probe reply that is repeated for over 3 s directs a service IP's traffic to the standby

Found by an independent tester (a model). `test/bugs/lifecycle/late_probe_reply_changes_neighbor_caches.py` shows it.

- **Promise:** H14, H17.
- **Trigger:** That of [the earlier bug](restart-probe-changes-neighbor-caches.md), with `mcast_solicit=5` in the standby.
- **Got:** The standby gets 40 of 40 datagrams, and the owner none.
- **Runs:** 2 of 2 fail. `--control` passes.
- **Cause, from the code:** `consumeRoutedProbeReply` (internal/rack/routedreplies.go) drops requests only for `guestARPRetryTime` after the probe.
- **Earlier builds:** 9b0f4c1 fails too (2 runs). 0e3c786 passes (1 run).

**Open.** The rack cannot know the guest's setting, and a longer window drops more of its own requests.

**Fixed in 0.4** by [another form of probe](../address-probe.md).
