# K5: an older location replaces a newer one

Promise: B3, C14.

Trigger: switch-3 missed a collection and has the only copy of a move. Both reflectors restart with old disks; the new rack has no link.

Expected: rack 2, or an error status; convergence within 15 s.

Got: rack 2, then rack 1 until the link returns.

Runs: 2 of 2 exit 1. The control keeps the disks: 1 of 1 exits 0.

cause not traced; see the row in KNOWN_BUGS.md.

## Status

Found by an independent tester (a model). `test/bugs/known/k05_newer_location_behind_floor.py` shows it. Open.
