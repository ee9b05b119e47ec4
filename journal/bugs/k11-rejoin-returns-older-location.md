# K11: a rejoin returns an older location

Promise: B3, C14.

Trigger: switch-3 leaves a tenant segment of over 17,000 addresses. The other switches stop, the reflectors restart with old disks, and switch-3 rejoins.

Expected: rack 2, or no answer; convergence within 15 s.

Got: rack 1 until the switches return.

Runs: 2 of 2 exit 1. The control omits the 17,000 addresses: 1 of 1 exits 0.

cause not traced; see the row in KNOWN_BUGS.md.

This tests the bound of 16,384 records, not the row's `appendLeftOffers` case.

## Status

Found by an independent tester (a model). `test/bugs/known/k11_rejoin_returns_older_location.py` shows it. Open.
