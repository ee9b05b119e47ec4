# `forget` of a live managed VM counts as slow convergence

- **Promise:** O32, O33.
- **Trigger:** `evpn forget` of a managed VM that was attached 5 s earlier. Every switch has it again within 0.5 s.
- **Expected:** No sample above 1 s in `evpn_address_convergence_seconds`.
- **Got:** 8 and 12 such samples from four switches.
- **Runs:** 2 of 2 fail. `--control` passes.
- **Cause:** By reading: `MergeAddress` (internal/edge/replica.go) samples the claim time of each applied record, and the record that returns has about the claim time of the attach. So only a claim of the last minute is affected.
- **0e3c786:** It has the bug (1 run).

Found by an independent tester (a model). `test/bugs/operator/forget_counts_as_slow_convergence.py` shows it.

## Fix

A record whose claim time only increments that of the record it replaces gives no sample, as was already so for attachments. Tests: the script, and `TestIncrementedClaimTimeGivesNoLatencySample`. Cost: one more table lookup for each live record outside a bulk transfer, not measured.
