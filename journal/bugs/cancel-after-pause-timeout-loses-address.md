# A cancellation after the pause's timeout loses the address

Found by an independent tester (a model). It is the remainder of [an early cancellation](early-cancel-leaves-source-superseded.md).

- **Promise:** H7: detaching the destination and activating the source cancels.
- **Trigger:** A managed VM is prepared and paused. The destination is activated while its switches are stopped. After 6.5 s the orchestrator gives up, detaches the destination and activates the source. The switches then resume.
- **Expected:** The source stays `durable`.
- **Got:** The source is `durable` at first. Then the destination's deletion arrives, the source becomes `superseded`, the address is withdrawn, and 0 of 10 pings are answered. It needs a silent guest whose IP the rack does not know, and by the code lasts until that sends a frame.
- **Runs:** 3 of 3 fail. `--control`, which cancels after 1 s, passes.
- **Cause:** `ActivateVM` calls `renewClaim` only while `departures` has the VM. `advanceMigrations` deletes that entry 5 s after the pause, which is before the default timeout of `vm wait`, 10 s.
- **0e3c786:** fails too.

## Fix

The timeout resumes the delivery, but the VM keeps a mark until it is activated or superseded, with which `activate` is still a cancellation. The VM's file has it as `departure_expired`.

Tests: `TestCancellationAfterPauseTimeoutOutranksTargetAlsoAfterRestart`, `test/bugs/lifecycle/cancel_after_pause_timeout_loses_address.py`.
