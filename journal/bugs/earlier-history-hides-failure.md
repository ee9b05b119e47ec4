Promises: L3, L12; docs/lab.md: `--history` "Replaces an earlier history in DIR".
Trigger: `lab run --hosts ... --history out`, then a single-host `lab run --history out` with violations, then `lab check out`.
Expected: exit 1, or exit 2 for two histories in one directory.
Got: the run prints FAIL with 11 violations; the check prints PASS and exits 0. 2 of 2 runs.
Control: without the earlier run the check exits 1 (1 of 1).
Cause: `exportHistory` (internal/lab/runner/history.go:58) keeps `*.reduced`. `CheckHistory` (line 29) prefers any such file, at any depth, to `run.json`.
Fix: exit 2 when both kinds exist, and remove the other kind on export.
Elsewhere: by the code, a multi-host history in any subdirectory has the same effect.

## Fix

Found by an independent tester (a model). `test/bugs/lab/earlier_history_hides_failure.py` shows it.

`lab check` exits 2 if a directory has both kinds of history. It does not delete the other kind, which may hold the only copy of another machine's share. The script shows it.
