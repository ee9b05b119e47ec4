# A switch that restarts during a held recovery stops it for an hour

Found by random simulation: the `dense` seeds 72013884 and 72019750. 0e3c786 has no such wait.

**Trigger:** every reflector has missed a collection, so the recovery waits for a rack to announce its VMs. That rack's switch restarts after it has answered its marker.

**Got:** no reflector and no switch served, still 76 s after the last fault.

**Cause:** a switch without a table raises its links only at a marker with `NeedsRoutes`. With a complete mesh, the tracker needs no second copy from a flushed switch, and sent none.

**Fix:** while a recovering reflector needs routes, each new session of a switch gets a marker.

Tests: `internal/lab/sim/testdata/switch-restarts-during-held-recovery.yaml`, which failed under 30 of 30 timing streams and now passes all.
`internal/lab/sim/testdata/recovery-waits-for-rack-without-link.yaml` now converges under all 30, and misses deadlines during the wait.
