# The convergence histogram reports a managed VM's age as the time of its move

- **Promise:** O32, O33.
- **Trigger:** Attach a managed VM with the default sequence number, which is wall-clock time. 5 s later, run `evpn vm migrate`.
- **Expected:** Samples of a few milliseconds in `evpn_address_convergence_seconds`. The script verifies that every switch has each move within 0.5 s.
- **Got:** All 20 samples of the five moves exceed 1 s. `EVPNSlowMoves` fires once over 1% of the samples do.
- **Runs:** 3 of 3. 0e3c786 passes, so this is a regression.
- **Control:** passes 2 of 2, with unmanaged VMs.
- **Cause:** `getNextSequence` (internal/daemon/vms.go) gives the next stay the number + 1, and `MergeAddress` (internal/edge/replica.go) takes the number for the time of the move. The documented limit concerns only an orchestrator's own numbers.
- **Same cause:** From the code, a VM attached over a minute ago gives no sample, so the alert cannot see its slow moves. `evpn forget` of a managed VM also added slow samples, in 1 run.

Found by an independent tester (a model). `test/bugs/operator/migration_counts_as_slow_convergence.py` shows it.

## Fix

The sample is taken from the record's claim time, which is its revision if it has one. So the histogram is now right for an orchestrator that counts, too.
