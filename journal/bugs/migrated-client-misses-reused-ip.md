# A migrated client keeps the deleted owner of an IP

Found by a tester (a model). Its packets were lost for 15 to 45 s, with no fault.

Cause: only a switch that had built its index of IPs noticed a new owner.

Fix: [the index always exists, and a switch remembers released IPs](../ip-owner-function.md).

Tests: `forwarding/migrated_client_misses_reused_ip`, `edge.TestOwnerIsIndependentOfOrderAndPath`, `edge.TestSenderToDeletedMACIsToldTheNewOwner`.
