# A destination that has crashed during its activation outranks the cancellation

Found by an independent tester (a model).

- **Promise:** B3, C16, H7.
- **Trigger:** A managed guest is prepared. The destination's process is killed during `vm activate`, between its first save and its announcement. The call fails, so the orchestrator activates the source, which becomes `durable`. The destination restarts 1 s later, and its port is then detached.
- **Expected:** The source stays `durable`, and the destination becomes `superseded`.
- **Got:** The destination takes the address, and the source becomes `superseded`. The detach withdraws the address, and 0 of 10 pings are answered. It needs a silent guest whose IP the rack does not know, and by the code lasts until that sends a frame.
- **Runs:** 3 of 3 fail. `--control`, which kills the process after the call, passes. The interval is short, so the script kills at an inotify event.
- **Cause:** `markActive` (internal/daemon/vmfiles.go) saves the active VM with the source's number plus 1 and no revision, and `insertVM` gives a restored VM none. Since 78f5f3b, `isLaterClaim` takes such a claim for one of 0e3c786, which wins over any cancellation. By the code, an activation by RARP does the same.
- **0e3c786:** passes, as does the parent of 78f5f3b, so this is a regression.

## Fix

`markActive` saves the revision that the activation will assign.

Tests: `test/bugs/lifecycle/crashed_destination_outranks_cancellation.py`.
