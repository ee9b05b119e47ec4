# K15: a switch serves a part of its rack

Promise: B4.

Trigger: Both reflectors restart empty, together with the only switch of a rack with 20,000 VMs.

Expected: 20,000 addresses, or no answer; convergence within 15 s.

Got: under half at first, and all about 1 s later.

Runs: 2 of 2 exit 1. The control keeps the disks: 1 of 1 exits 0.

cause not traced; see the row in KNOWN_BUGS.md.

A faster host may need a higher `vm_count`.

## Status

Found by an independent tester (a model). `test/bugs/known/k15_switch_serves_partial_rack.py` shows it. Open.
