# Two moves are misordered after fabric time has gone back by over 150 ms

Found by random simulation: `loss` seed 92004218, as `stale_overrides`.

**Got:** both reflectors restart while every switch has 49 to 295 ms of outbound delay. An unmanaged VM's earlier rack then replaces its later one.

**Cause:** the reflectors start from a lower bound of fabric time, and report its possible error as their lag. `SetLag` cut that at 150 ms, so a restarted switch numbered the later stay below a date from the earlier time.

**Fix:** the limit is the longest round trip, 450 ms. A three times longer `minStartLagDuration` changed nothing.

**Cost:** after such a start, an unmanaged move waits out up to 450 ms instead of 150 ms.

**Test:** `internal/lab/sim/testdata/move-misordered-after-start-behind-long-delay.yaml`: wrong in 8 of 30 timing streams before, and in none after.
