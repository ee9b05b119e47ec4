# Changes wait behind another speaker's initial table

Found by an independent tester (a model). `test/bugs/gateway/changes_wait_behind_initial_table.py` shows it.

- **Promise:** X6 (changes precede initial tables).
- **Trigger:** a client has yet to read another speaker's initial table of 400,000 routes. Then either
  1. gobgpd with default settings, whose session is over 30 s old, advertises one new MAC, or
  2. a speaker withdraws 1,000 routes in one UPDATE.
- **Expected:** each change overtakes the part of the table that is not in a socket buffer.
- **Got:** the new MAC and the last withdrawal arrive after all 400,000 routes. Of 1,000 moves in one UPDATE, 744 did (one run). Nothing is lost.
- **Runs:** 3 of 3 for both. **Control** (gobgpd with graceful restart; 200 withdrawals): passes, 3 of 3, in one run after 13,313 routes.
- **Released build (0e3c786):** fails too, 2 of 2.
- **Cause:** `classifyChange` (internal/interop/rib/receive.go) returns `classBulk`
  1. for each new route of a peer that has sent no End-of-RIB, without a time limit. GoBGP sends none without graceful restart. A move to its VTEP is a new route, because the RD differs.
  2. for a source's changes beyond 256 per `Advance`. That is deliberate, and not documented. By the code, the withdrawals after a lost session are bulk too.

## Fix

An initial table ends after `endOfRIBTimeout`. Bursts, and the changes after a lost session, have a log of their own between changes and initial tables.
