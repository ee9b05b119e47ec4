# K9: old disks discard a live address

Promise: B4; C18 documents the limit.

Trigger: Both reflectors restart with disks older than a collection. The VM's rack has no link; its switch restarts.

Expected: rack 1, or no answer; convergence within 15 s.

Got: reflector-1 serves without the address until the link returns.

Runs: 2 of 2 exit 1. The control keeps the disks: 1 of 1 exits 0.

cause not traced; see the row in KNOWN_BUGS.md.

## Status

Found by an independent tester (a model). `test/bugs/known/k09_old_disks_discard_live_address.py` shows it. Open.
