# A switch claims by the clock of sessions that have ended

Found by `dense` seed 110008239, which is saved as `claim-by-clock-of-ended-sessions.yaml`.

All reflectors restart from a lower bound, and fabric time steps back by 40 ms. A recovering reflector accepts routes, but gives no clock sample. So a switch that had last sampled at 3.9 s
claimed at 16.4 s by its earlier clock, and two moves 28 ms apart were misordered.

**Fix.** A switch without a sampled session takes its clock to be up to 100 ms ahead. The seed had a wrong answer in 5 of 6 timing streams, and has none in 20.
An unmanaged move waits 100 ms longer during the recovery of all its switch's reflectors.

**First attempt,** 2f624132: such a clock is provisional. That passed the seed too, but it doubles the wait, and the switch also tells the starting reflectors that its time is a wall clock's.
In `starting-clock-on-slow-path.yaml` the p99 of a move rose from 95 to 391 ms, and one move was late in 20 of 20 streams. It is now 100 ms.
