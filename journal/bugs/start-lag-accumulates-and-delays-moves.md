# After two restarts of a distant reflector, an unmanaged move takes over 1 s

Found by an independent tester (a model). `test/bugs/recovery/start-lag-accumulates-and-delays-moves.py` shows it.

- **Promise:** B3, C13.
- **Trigger:** reflector 2 has failed. Reflector 1, 280 ms of round trip from the switches, restarts twice.
- **Got:** each later move takes 1.01 s. At 200 ms, a move takes 0.21, 0.61, 0.81 and 0.86 s after 0 to 3 restarts, and still 0.45 s at 11 s after the delay has ended.
- **Runs:** 3 of 3 fail. `--control`, without the restarts, takes 0.28 s (1 run).
- **Cause, from the code:** `AddBounds` (internal/link/clock/clock.go) includes the switches' earlier lag in the start lag. `updateClockError` (internal/reflector/clockerror.go) keeps that while a reflector is absent.
- **Earlier builds, 1 run each:** 0e3c786 and e34e8ac take 0.71 s. The difference is the 300 ms that [the higher limit](start-lag-is-cut-at-150-ms.md) adds.
- **Open.** By the code, each start takes a lower bound of the switches' time, and so may set fabric time back again. The absent reflector may still run with the earlier time, so the sum is a real bound of the error. A lower lag risks misordered moves.
- **One attempt** [misordered moves](../indistinguishable-histories.md#the-start-lag-accumulates).
