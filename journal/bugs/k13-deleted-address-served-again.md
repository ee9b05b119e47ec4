# K13: a deleted address is served again

Promise: B3, with a deletion as the newer state; C21 documents the limit.

Trigger: Empty reflectors reach only switch-3, which missed a collection, and the restarted switch-2.

Expected: no address, or no answer; convergence within 15 s.

Got: switch-2 serves rack 1 until about 2.5 s after the heal.

Runs: 2 of 2 exit 1. The control keeps the disks: 1 of 1 exits 0.

cause not traced; see the row in KNOWN_BUGS.md.

## Status

Found by an independent tester (a model). `test/bugs/known/k13_deleted_address_served_again.py` shows it. Open.
