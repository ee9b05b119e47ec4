# K10: a route with a low sequence is lost

Promise: B4, C18, H10.

Trigger: Empty reflectors acknowledge sequence 100, and restart with intact disks while its switch is down. A switch that knows the collection floor reconnects.

Expected: rack 1, no answer, or no acknowledgement; convergence within 15 s.

Got: reflector-1 serves the address, then serves without it until switch-1 returns.

Runs: 2 of 2 exit 1. The control uses the default sequence: 1 of 1 exits 0.

cause not traced; see the row in KNOWN_BUGS.md.

## Fix

Found by an independent tester (a model). The age of a record was its sequence number, which an orchestrator chooses. It is now the revision, a fabric time (`GetClaimTime`), so a new route is never below the floor.
A rack process of 0e3c786 sends no revision, and its routes keep the defect until it is upgraded.

Tests: `test/bugs/recovery/k10_low_sequence_lost_after_restart.py`, and the explorer's `TestWalks/revisions`.
