# A successful change of a subnet loses to an earlier one

Found by an independent tester (a model). `test/bugs/recovery/later_subnet_change_loses_to_earlier_one.py` shows it.

- **Promise:** a confirmed change of a network is durable.
- **Trigger:** in a partition, `add-subnet` on one side, and later `remove-subnet` on the other, whose table lacks the subnet. Or the reverse.
- **Got:** both calls succeed, and the earlier one holds after the heal.
- **Cause:** a call that matched its reflector's table wrote no record.

**Fixed.** Each call for a subnet writes a new version or a tombstone.
The script now brings the earlier calls back by a late restore. It fails if either call writes no record when it matches the table.

Networks keep the old rule. A deletion by a name that the table lacks has no ID to write a tombstone for. A creation that rewrote the record would revive
a deleted network with all its subnets, whose VNIs may have new tenants.

So these two calls, which write nothing, succeed only in a complete mesh (`recovery/network_change_in_partition_has_no_effect`). The cost: while a reflector is dead, an orchestrator's
repetition of a successful `create` or `delete` fails. No reflector can tell a dead peer from one that serves the other side. `add-subnet` for a network that the other side has deleted
still succeeds, with the result of the order "add, then delete". Refusing it would stop every change while one reflector is down.
