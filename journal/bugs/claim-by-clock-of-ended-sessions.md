# A switch claims by the clock of sessions that have ended

Found by `dense` seed 110008239, which is saved as `claim-by-clock-of-ended-sessions.yaml`.

All reflectors restart from a lower bound, and fabric time steps back by 40 ms. A recovering reflector accepts routes, but gives no clock sample. So a switch that had last sampled at 3.9 s
claimed at 16.4 s by its earlier clock, and two moves 28 ms apart were misordered.

**Fix.** A switch's clock is provisional while it has no sampled session. The seed had a wrong answer in 5 of 6 timing streams, and has none in 8.
An unmanaged move waits 200 ms longer during the recovery of all its switch's reflectors.
