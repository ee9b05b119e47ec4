Promise: L12 (a foreign history gives exit 2, never PASS).
Trigger: copy `rackhost-0.0.history` from another run of the same scenario into a history.
Expected: exit 2. Got: PASS, exit 0, with an earlier and with a later log. 4 of 4 checks in 2 runs.
Control: the unmixed histories pass.
Cause: the header (internal/lab/history/reader.go:25, `ParseLog`) has no run ID, and a rack log whose times lie outside the run is accepted. Rack logs are the evidence for duplicates and outages.
Fix: write a run ID into each header and `run.json`; require each rack log to cover the load.
Elsewhere: switch and reflector logs and `run-scenario.yaml` have no run ID either (not tried).

## Fix

Found by an independent tester (a model). `test/bugs/lab/foreign_log_accepted.py` shows it.

The [checksums](zeroed-history-passes.md) tie each log to its run.
