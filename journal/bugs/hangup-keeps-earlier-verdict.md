Promise: L3 (exit 2 if it could not run; `--history` is saved also on failure).
Trigger: SIGHUP, as from a closed terminal, during `lab run --history out`, where `out` holds an earlier passing run.
Expected: as for SIGTERM: exit 2, the history replaced, and `lab check out` exits 2.
Got: death by signal, nothing saved; `lab check out` prints PASS for the earlier run. 3 of 3 runs.
Control: SIGTERM.
Cause: the lab does not handle SIGHUP (internal/cli/root.go:22), and the earlier history is removed only at the end (internal/lab/runner/run.go:47).
Fix: handle SIGHUP, and remove the earlier `run.json` before the nodes start.
Elsewhere: SIGKILL also leaves the earlier PASS (1 of 1). An earlier `--report` probably stays too (not tried).

## Fix

Found by an independent tester (a model). `test/bugs/lab/hangup_keeps_earlier_verdict.py` shows it.

The earlier history is removed before the nodes start, and `run.json` is written last. So no signal, SIGKILL included, leaves a verdict. The script shows it.
