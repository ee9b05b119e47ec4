# A high sequence from a rack process of 0e3c786 still misorders moves

Found by an independent tester (a model). `test/bugs/upgrade/upgraded_high_sequence_misorders_moves.py` shows it.

- **Promise:** B3, C14.
- **Trigger:** that of [the earlier bug](reused-high-sequence-misorders-moves.md), but a rack process of 0e3c786 has attached and deleted the VM with the sequence 2^62. Every node is upgraded before the unmanaged VM starts.
- **Expected:** rr-2 has only rack 2 after the last move.
- **Got:** rack 1 replaces it at the heal, until rack 2 reclaims it.
- **Runs:** 2 of 2 fail. `--control`, with an upgraded rack process, passes.
- **Cause, from the code:** that record has no revision, so `GetSuccessorRevision` (internal/core/fabric/records.go) returns 0, and `claimAddress` (internal/edge/learning/learn.go) adds 1 at each move.
- **Earlier builds, 1 run each:** 9e7446b fails too, so this is no regression. A fabric of only 0e3c786 has the earlier bug.

**Fixed** with [its cause](reused-high-sequence-misorders-moves.md).
