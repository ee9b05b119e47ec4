# A lookup announces a deleted VM as the owner of its IP

Found by a tester (a model). With `import: on_demand` and no fault, a guest lost 80 of 120 pings to 2 of 6 reused IPs.

Cause: the later record in hash order counted as the new owner.

Fix: [one function of the table](../ip-owner-function.md) selects the owner, and a lookup announces nothing.

Tests: `forwarding/lookup_announces_former_ip_owner`, `edge.TestOwnerIsIndependentOfOrderAndPath`.
