# Prepared migrations of a managed guest are reported as a duplicate address

Found by an independent tester (a model). `test/bugs/lifecycle/prepared_migrations_count_as_duplicate.py` shows it.

- **Promise:** C17, O29. docs/operations.md: a MAC is a duplicate "once a switch has reclaimed it three times".
- **Trigger:** no fault. A managed guest migrates between two racks by `prepare`, `activate` and `detach --migration`, under consecutive sequences. It leaves one rack three times, each within a minute of the last.
- **Expected:** no duplicate, because no rack has reclaimed the address.
- **Got:** both switches list a duplicate with 3 reclaims. After 8 departures, the backoff kept the source port from becoming `superseded` for 3 s (1 run).
- **Runs:** 3 of 3 fail. `--control`, which detaches the source first, passes 2 of 2.
- **Cause:** the source rack answers its switch's probe for a managed port by itself, and `rejectAnnouncement` (internal/edge/learning/learn.go) counts that answer as a conflict.
  `receiveAnnouncement` resets the count only for a sequence more than 1 above the table's, and a migration adds exactly 1.
- **0e3c786:** has it (1 run).

## Fix

A claim with a revision and any higher number resets the count, because only a rack of 0e3c786 adds 1 for a reclaim. Test: the script.
