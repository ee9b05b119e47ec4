# K11: a rejoin returns an older location

Promise: B3, C14.

Trigger: switch-3 leaves a tenant segment of over 17,000 addresses. The other switches stop, the reflectors restart with old disks, and switch-3 rejoins.

Expected: rack 2, or no answer; convergence within 15 s.

Got: rack 1 until the switches return.

Runs: 2 of 2 exit 1. The control omits the 17,000 addresses: 1 of 1 exits 0.

cause not traced; see the row in KNOWN_BUGS.md.

This tests the bound of 16,384 records, not the row's `appendLeftOffers` case.

## Fix

Found by an independent tester (a model). The bound of 16,384 records dropped a left table, which could be the only copy. It is gone. A switch keeps at most one table per tenant segment, until the floor passes it.

Cost: the memory of a left tenant segment is freed after about 1.25 × `tombstone_retention`, or once collection resumes. It never exceeds that of importing every tenant segment.

Tests: `test/bugs/recovery/k11_rejoin_returns_older_location.py`. The explorer's case is `TestAfterSetup/left-table`, which passes.
