# A repair announces a deleted VM as the owner of its IP

Found by a tester (a model). After a cut and a restart of the reflectors, 5 of 12 reused IPs lost 8.8 s of pings.

Cause: as in [a lookup](lookup-announces-former-ip-owner.md).

Fix: [the comparison waits for the end of the repair](../ip-owner-function.md#rule).

Tests: `forwarding/repair_announces_former_ip_owner`, `edge.TestOwnerIsIndependentOfOrderAndPath`.
