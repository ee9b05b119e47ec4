# An inherited sequence above fabric time lets an older location win after a partition

Found by an independent tester (a model). `test/bugs/lifecycle/reused_high_sequence_misorders_moves.py` shows it.

- **Promise:** B3, C14. H5 permits the sequence.
- **Trigger:** an unmanaged VM takes the MAC of a deleted managed VM with the sequence 2^62. During a partition it moves twice within one site, and then to the other, 1 s apart.
- **Expected:** the address stays in the last rack after the heal.
- **Got:** it returns to the earlier rack for 40 to 60 ms, until the VM answers a probe.
- **Runs:** 3 of 3 fail. `--control`, with the sequence 5, passes.
- **Cause:** `claimAddress` (internal/edge/learning/learn.go) adds 1 to the number that its switch knows. The side with more moves has the higher number, whatever the claim times are.
- **0e3c786:** has it, as does 9e7446b (1 run each).

## Attempts in 0.3

In one attempt such a claim kept the number, and raised only the revision. The script passed, but a unicast frame carries only the number, so [redirection stopped](reused-high-sequence-stops-redirection.md).
[A gateway's increment](imported-high-sequence-overrides-later-move.md) also won. It was undone.

In a second attempt, a claim over a number from 2^62 on took at least 2^62 plus its time. Both scripts passed, as did those of the two regressions (1 run each).
But the claim then outranks the orchestrator's next numbers. A silent managed guest that followed with 2^62 + 10 was `superseded` for the 3 s observed, in 2 of 2 runs; without the change it is `durable` in 2 of 2.
That is worse than 60 ms at a heal, so it was undone.

Both scripts are intermittent. In 4 of 16 runs the rack's reclaim reached the observed reflector before the older location did.

## Fix

A claim over a number that is ahead of the clock adds 1, and 1 more for each 1,024 ns since the previous claim (`Address.GetSuccessor`). The sum then depends on the time and hardly on the count of moves, so both sides of a partition agree.
The number still rises at each move, so redirection and the gateway need no change. At the full rate of the clock, a number that is only an hour ahead would never be overtaken.
A record of 0.2 has no revision; one that is over a year ahead gets one at its next claim. Test: `TestLaterClaimWinsHoweverManyPrecedeIt`, and both scripts.

This accepts the cost of the second attempt: a silent managed guest that follows such an unmanaged VM with 2^62 + 10 is `superseded` until it sends a frame. That is already so for every number below the clock,
and docs/hosts.md requires a number above that of the previous location. Refusing high numbers would break the documented range.
