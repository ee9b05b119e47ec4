# An expected failure could get worse unnoticed

**Problem.** An audit by a model found that a scenario listed as `intermittent` could go from 1 failing stream of timing to all 30, and that eleven rows had no limit on their counters.

**Choice.** Every counter has a limit, and so has the number of failing streams, unless nearly all fail. Any change of the protocol draws the streams' timing anew, so the present count would fail half of all harmless changes.
The limit is that count, plus 2.5 standard deviations of the difference between two draws: 5 for 1 of 30, and 17 for 8. A new counter limit is 1.5 times the highest count, and at least 2 above it.
So a doubling of a rare failure still passes. Twice the streams would narrow the margin by 30%, for 24 more core-minutes in each run.

**Seen to fail** with a limit of 0 for `deletion-with-revision-1`.
