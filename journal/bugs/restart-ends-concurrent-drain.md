# `restart` ends a drain that an operator has made meanwhile

- **Promise:** O12.
- **Trigger:** `evpn drain leaf-1` succeeds while `evpn restart` has drained that switch.
- **Expected:** The drain stays until `undrain`.
- **Got:** Both commands exit 0, and the switch is no longer drained.
- **Runs:** 3 of 3 fail. `--control`, which drains after the restart, passes.
- **Cause:** `restartNode` (internal/operator/restart.go) decides by the reasons from before its drain. `undoDrain` also ends a drain that is no longer temporary.
- **0e3c786:** has it (1 run).

Found by an independent tester (a model). `test/bugs/operator/restart_ends_concurrent_drain.py` shows it.
