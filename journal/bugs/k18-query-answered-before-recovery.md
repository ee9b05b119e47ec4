# K18: a query is answered before recovery

Promise: B4, C18.

Trigger: switch-3 restarts while reflector-2 is down; a client polls `/v1/address`.

Expected: rack 1, or an error status; convergence within 15 s.

Got: HTTP 200 with `null` for 3.3 s.

Runs: 2 of 2 exit 1. The control omits the restart: 1 of 1 exits 0.

cause not traced; see the row in KNOWN_BUGS.md.

A status that is not serving does not excuse HTTP 200 here, because that is the defect.

## Status

Found by an independent tester (a model). `test/bugs/known/k18_query_answered_before_recovery.py` shows it. Open.
