# A provisional table answers Host Unreachable for a host that exists

**Promise:** R7, and that a [provisional table](../provisional-joins.md) takes no miss for an absence. Found by a tester (a model). A regression of e2690376.

**Showed:** in a partition, the only reflector of one side restarts with an empty disk. A switch there gets its first guest of a network, which pings a durable VM of the other side. The gateway answers Host Unreachable. c4f755eb drops the packets without an error.

**Cause:** `IsIPResolved` ignores `isProvisional`, unlike `IsResolved`. So `advanceSearch` takes the end of its search for an absence.

**Fix:** that error requires a table that is not provisional. Until then the packets are dropped.

**Test:** `recovery/provisional_table_rejects_existing_host`.
