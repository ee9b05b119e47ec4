# A late deletion that a cut-off reflector accepts withdraws a later VM with that MAC

Found by an independent tester (a model). A gap in the fix of [late-deletion-withdraws-recreated-vm](late-deletion-withdraws-recreated-vm.md).

**Promise:** C16, C18. docs/hosts.md permits the numbers: "Counting 1, 2, 3 is enough".

**Trigger:** a rack has no link, and its managed VM with sequence 5 is detached. The address times out, and the tombstone is collected. Two sites are then partitioned.
A new VM with that MAC and sequence 1 becomes `durable` on the other side. The first rack's link returns, and then the partition heals.

**Expected:** the new location stays.

**Got:** every node withdraws the address, and the new VM's port is `superseded` 5 s after the heal. The guest sends nothing; one that answers probes was not run.

**Runs:** 3 of 3 exit 1. The control heals the partition before the link returns, and exits 0 (2 of 2).

**Cause:** the cut-off reflector has no later claim, so it merges the deletion with a new withdrawal time. Across the mesh that tombstone is neither a route nor collectable,
so neither `receiveAddresses` (internal/replication/replica/server_merge.go) nor `admitAddress` (internal/replication/replica/floor.go) applies `isEarlierWithdrawal`. It wins by its sequence, although its claim time is below the floor and below the later claim.

**0e3c786:** has it (1 run).

## Fix

The broken rule: a collected address gets no new tombstone. A rack's deletion now says that the address may have expired, as its announcements do.
If its claim time is below the floor and the switch's complete table lacks it, the switch accepts it without a route.

| rejected option | why |
|---|---|
| Every replica refuses that tombstone | the one that has accepted it would have to replace it by a lower version, and merging would no longer be monotonic |
| The same rule without the rack's flag | a sibling may just have advertised the expired address again, with its old claim time |
| The later VM's rack goes above a tombstone with an earlier claim | the address is still withdrawn for a moment, and the rack takes a number that the orchestrator has not given |

The first version left a deletion that arrived during a join to the rack's next retry. With a `segment_hold_down` below that interval, the switch joined and left without end:
4 of 10,000 default seeds had `final_mismatches`. The switch now answers at the end of the join (`deletion-awaits-join-with-short-hold-down.yaml`).

**Cost:** such a deletion waits for the switch's join. An address that was announced again only beyond a partition, before a second outage of its rack, stays there until it times out.

Tests: `test/bugs/recovery/late_deletion_crosses_mesh_partition.py`, `TestDeletionOfACollectedAddressIsAcceptedWithoutARoute`, `TestRepeatedDeletionSaysThatTheAddressMayHaveExpired`.
