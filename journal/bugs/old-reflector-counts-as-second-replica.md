# A reflector of 0e3c786 counts as the second disk of an address that it has dropped

**Trigger:** one reflector still runs 0e3c786, and an upgraded rack process attaches a VM whose record has a [revision](../rack-revisions.md).

**Got:** the VM is `durable`, the old reflector lacks its address, and every node is settled. One lost disk then loses the address.

**Cause:** revisions came without a capability. 0e3c786 skips the unknown message, with every other record in it, and acknowledges the Barrier that follows.

**Fix:** the OPEN announces revisions. A session with a peer that lacks them ends in the place of the first such record, which the protocol treats as any broken connection.
The node then refuses that peer's OPENs until they have the capability, counts it as silent, and reports `peer_outdated`.

| option | why not |
|---|---|
| send the record without its revision | a live record could not replace its own tombstone, and the digests would never agree |
| a new protocol version | no rolling restart |
| no revision until every node is upgraded | one dead switch would hold the whole fabric back, and a node that returns still needs the refusal |

**Cost:** a refused node is cut off until its upgrade. With one upgraded reflector left, an address is durable on one disk, as in a partition. An OPEN has 6 more bytes.

Found by an independent tester (a model). `test/bugs/operator/old_reflector_counts_as_second_replica.py`, `TestRevisionEndsSessionWithOutdatedPeer` and `TestOutdatedReflectorIsRefusedUntilItsUpgrade` show it.
