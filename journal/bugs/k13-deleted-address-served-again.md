# K13: a deleted address is served again

Promise: B3, with a deletion as the newer state; C21 documents the limit.

Trigger: Empty reflectors reach only switch-3, which missed a collection, and the restarted switch-2.

Expected: no address, or no answer; convergence within 15 s.

Got: switch-2 serves rack 1 until about 2.5 s after the heal.

Runs: 2 of 2 exit 1. The control keeps the disks: 1 of 1 exits 0.

cause not traced; see the row in KNOWN_BUGS.md.

## Fix

Found by an independent tester (a model). No reachable node knows of the collection, but the reflectors can tell that one may have happened: they have no verified table, have merged records older than the retention,
and know no floor from the last 2.25 retentions before their start. They then wait until every switch is heard, for at most an hour (`MayHaveMissedCollection`). The status names those switches.
If the stale switch connects only after empty reflectors have begun to serve, [their new floor](absent-switch-stops-collection-in-new-fabric.md) keeps its records out.

Cost: if every disk is lost and the reflectors return more than about a retention later, a dead switch must be retired before they serve.

Still open: every reflector restarts with an old disk, and no node that knows of the later collection is in reach. Their inputs equal those after a power failure of the whole fabric, in which the disks are right.
Only waiting for every switch after each such outage would cover both, and one dead switch would then stop a fabric with intact tables.

Tests: `test/bugs/recovery/k13_deleted_address_served_again.py`, `TestEmptyReflectorWaitsForEverySwitchOnlyAfterStaleCopies`.

The expected failure `test/bugs/recovery/old_disks_serve_deleted_address.py` shows what remains.
