# A repeated delete succeeds without any disk

Found by a tester (a model): with failing disks the first `delete` failed, the second exited 0, and the network returned after a restart. Cause: the first had left its tombstone in memory, and a call without a record waited for nothing.

Fix: [every call runs a round](../network-calls.md), a record enters the table only after a quorum has stored it, and success needs the whole table on two disks. Tests: `networks/repeated_delete_is_acknowledged_without_disk`, `reflector.TestCallSucceedsOnceTwoTablesAreStored`.
