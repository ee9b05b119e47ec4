# A subnet is added to a network that the other side has deleted

A known issue of 0.4, shown by a tester (a model): `add-subnet` succeeded in a partition, and had no effect after the heal. Cause: each side accepted calls.

Fix: [only a quorum does](../network-calls.md). Test: `recovery/subnet_is_added_to_deleted_network`, which has a third reflector now.
