# A failover returns briefly to a former owner that still answers

Found by a tester (a model). With IPVS, the former leader got 6 of 1,279 packets after the new one's announcement.

Cause: each owner reclaimed the IP once.

Fix: [a reclaim is an ordinary claim](../ip-owner-function.md#reclaims).

Tests: `forwarding/former_owner_is_announced`, `edge.TestFormerOwnerOfEqualRankReclaimsOnlyFromSilentOwner`.
