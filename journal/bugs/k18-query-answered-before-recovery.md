# K18: a query is answered before recovery

Promise: B4, C18.

Trigger: switch-3 restarts while reflector-2 is down; a client polls `/v1/address`.

Expected: rack 1, or an error status; convergence within 15 s.

Got: HTTP 200 with `null` for 3.3 s.

Runs: 2 of 2 exit 1. The control omits the restart: 1 of 1 exits 0.

cause not traced; see the row in KNOWN_BUGS.md.

A status that is not serving does not excuse HTTP 200 here, because that is the defect.

## Fix

Found by an independent tester (a model). `test/bugs/recovery/k18_query_answered_before_recovery.py` shows it.

The table queries never asked whether the table was complete. `/v1/address`, `addresses`, `bindings`, `tenant-segments` and `elections` now fail with 422 `not ready` while a reflector
recovers, a switch has no table, or it joins the tenant segment. A query first waits 500 ms, so that an ordinary join causes no error.

Cost: a recovering reflector's partial table cannot be inspected, and a client that polls through a restart must accept the error.
