# `restart` ends a drain that an operator has made meanwhile

- **Promise:** O12.
- **Trigger:** `evpn drain leaf-1` succeeds while `evpn restart` has drained that switch.
- **Expected:** The drain stays until `undrain`.
- **Got:** Both commands exit 0, and the switch is no longer drained.
- **Runs:** 3 of 3 fail. `--control`, which drains after the restart, passes.
- **Cause:** `restartNode` (internal/ops/operator/restart.go) decides by the reasons from before its drain. `undoDrain` also ends a drain that is no longer temporary.
- **0e3c786:** has it (1 run).

Found by an independent tester (a model). `test/bugs/operator/restart_ends_concurrent_drain.py` shows it.

## Fix

A command ends only a drain that is still its own. An undrain with `temporary` ends only a temporary drain, which the node decides atomically. `config apply`, and the cleanup after a killed command, do the same.
For a node of 0e3c786, `evpn drain` removes the marker beside the inventory, and the restart then keeps the drain. That needs both commands to use the same inventory file.

Tests: the script, `TestTemporaryUndrainKeepsDrainOfOperator`.
