# Canceling a migration just after its activation leaves the source superseded

- **Promise:** H7. Also at 0e3c786.
- **How it showed:** The destination is activated, detached, and the source activated, before the source has heard of the destination's claim. The source then becomes `superseded`, and its silent guest is unreachable.
- **Cause:** `activate` of an active VM only ended the departure, so the orchestrator's word was lost, and the destination's claim or tombstone won.

## Fix

Found by an independent tester (a model); the script was written again from its report.

With a departure, `activate` is a claim at that time. An unmanaged VM begins a stay. A managed one takes a revision, and when a higher number with an earlier claim time rejects it, it goes above that as a reclaim does.
The mark outlasts an acceptance, because the destination's claim may arrive later. At first it did not after a restart, which 1 of 600 seeds of `TestLifecycleModel` showed with such cancellations added. Without a departure nothing changes, so a repeated `activate` cannot outrank the next move by an error of the clocks.
The claim is dated 50 ms ahead: without that, 2 of 2,000 such seeds lost to a claim from 3 and 10 ms earlier, by another clock.
Three more activated a superseded port while the destination was cut off, which is the [limit](../rack-revisions.md#limits) of a claim without a number.

Cost: the VM is `pending` for one acknowledgement after a cancellation.

Tests: `test/bugs/lifecycle/early_cancel_leaves_source_superseded.py`, `TestCancellationOutranksOnlyEarlierClaimOfTarget`.
