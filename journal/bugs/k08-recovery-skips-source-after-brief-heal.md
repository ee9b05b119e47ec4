# K8: a recovery skips the far side of a partition

Promise: B4; C18 documents the limit.

Trigger: reflector-2 (empty disk) and switch-3 restart in a partition, which heals for milliseconds.

Expected: rack 1, or no answer; convergence within 15 s.

Got: switch-3 serves without the address until the heal.

Runs: 2 of 2 exit 1. The control heals for 2 s: 1 of 1 exits 0.

cause not traced; see the row in KNOWN_BUGS.md.

It also fails without any heal. Passing requires waiting for absent sources, contrary to C29 and C31.

## Status

Found by an independent tester (a model). `test/bugs/known/k08_recovery_skips_source_after_brief_heal.py` shows it. Open.
