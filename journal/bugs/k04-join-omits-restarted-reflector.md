# K4: a join omits an acknowledged address

Promise: B4, C18.

Trigger: Behind a mesh partition, only reflector-2 has the address. It restarts with its disk; switch-4 joins.

Expected: rack 1, or no answer until the join completes; convergence within 15 s.

Got: another remote address, but not this one, for up to about 100 ms.

Runs: 6 of 7 exit 1; the result depends on timing. The control omits the restart: 5 of 5 exit 0.

cause not traced; see the row in KNOWN_BUGS.md.

The control also fails if packets between switch-4 and reflector-2 are dropped for the join's first 100 ms (1 run).

## Fix

Found by an independent tester (a model). `test/bugs/recovery/k04_join_omits_restarted_reflector.py` shows it.

The answer of reflector-1 covered reflector-2 by a round from before the partition: see [join-in-mesh-partition-uses-old-location](join-in-mesh-partition-uses-old-location.md).
