# A capture that has ended blocks the next for 2 s

- **Promise:** O28.
- **Trigger:** Two `evpn capture` commands for one link run in sequence.
- **Expected:** Both succeed.
- **Got:** The second exits 2 with `has another capture`.
- **Runs:** 3 of 3 fail. `--control`, which waits 2.5 s between them, passes.
- **Cause:** `CaptureLink` (internal/ops/operator/capture.go) does not release the lease of `ReadCapture` (internal/edge/links/capture.go).
- **0e3c786:** has it (1 run).

Found by an independent tester (a model). `test/bugs/operator/finished_capture_blocks_next.py` shows it.

## Fix

The command ends its capture by a last request with `end`. After a kill, and on a switch of 0e3c786, the lease still ends it.

Tests: the script, `TestFinishedCaptureIsEnded`.
