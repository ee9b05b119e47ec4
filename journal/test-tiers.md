# Test tiers, and the length of CI

**Problem.** No test read `-short`, so the only check before a commit took over 5 minutes, and CI took 25 to 30.

**Where the time went,** on 3 cores:

| package | s | cause |
|---|---|---|
| `sim` | 66 | the saved scenarios (89 s of CPU time), and 16 tests of many seeds or a large fabric |
| `peerbench` | 41 | real FRR and GoBGP, with their timers |
| `explore` | 27 | five searches |
| `test` | 114 on 32 cores | real processes |

`-short` skips those, and two tests that wait for real timeouts. It then takes 58 s on 2 cores. The hard scenarios of the simulator stay in it.

**The scripts were thought to need four cores each,** so 32 cores ran 8 at a time. Measured, all 436 take 1,240 s of CPU time in 6,280 s of wall time: 0.2 cores each. Five at a time on 3 cores, no script missed a deadline.
CI now runs one per two cores, which keeps three times that margin. One script waits 488 s for a BGP timer, and used to start whenever its turn came; it now runs beside everything else that has real deadlines.

## Earlier costs

At 0cb935cc, a random seed of the simulator cost about 0.1 s of CPU time. At 0e2d1d00, the explorer took 11 s of CPU time, and with `-large` 8 minutes and 3 GiB for 30 million states.
