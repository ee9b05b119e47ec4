# An unmanaged VM that inherits a sequence above fabric time moves late

Found by an independent tester (a model). `test/bugs/lifecycle/reused_high_sequence_delays_moves.py` shows it.

- **Promise:** B3, C13, C17. H5 permits the sequence.
- **Trigger:** no fault. A managed VM with the sequence 2^62 is deleted, and an unmanaged VM takes its MAC before the collection. That VM moves between two racks once a second.
- **Expected:** each move takes under 1 s, and there is no duplicate.
- **Got:** a switch reports a duplicate from the 6th move on. The 15th takes 2 s, and the 17th 6 s.
- **Runs:** 3 of 3 fail. `--control`, with the sequence 5, passes 2 of 2.
- **Cause:** each claim adds 1 to the inherited number, and has its time in the revision. `claimAddress` (internal/edge/learning/learn.go) compares the arrival with `record.Sequence` instead of the claim time, so no earlier stay appears to have ended.
  `isCoveredBy` and `getClaimTime` (internal/edge/learning/presence.go) make the same comparison; their effects were not tested.
- **0e3c786:** has it (1 run).

## Fix

`claimAddress` compares the claim time of the other record with the arrival. `isCoveredBy` had the same mistake. Test: the script.
