# A restart of all nodes revives an expired rack

**Found** by a tester (a model), in 0.4. Every other node restarts with its disk while the switch of an expired rack stays stopped. Its address was live 10 address timeouts later.

**Cause,** by the tester's reading: no disk holds the mark of the expiry.

**Fix:** [the other switches log the marks](../switch-record-log.md), and upload them after their start.

**Test:** `core/restart_of_all_nodes_revives_expired_rack`, and `edge.TestRestartedSwitchUploadsExpiryMarks`.
