# `config apply -i` makes a temporary limit permanent

- **Promise:** O17: the next start loses a change of `config apply FILE`. docs/deployment.md says that the limits that a node runs with are kept.
- **Trigger:** `config apply FILE` lowers `broadcast_rate` from 2000 to 5. The node's file is the rendered one. `config apply -i` follows with an unchanged inventory, and then a restart.
- **Expected:** The limit is 2000.
- **Got:** It is 5, and is in the node's file. `config diff -i` prints only "(only the node's file)", and neither inventory command names the limit.
- **Runs:** 2 of 2 fail. `--control` passes.
- **Cause:** `KeepLimits` (internal/ops/deploy/limits.go) takes the running value, not that of the node's file.
- **0e3c786 and 012c370:** Neither has it (1 run each).

Found by an independent tester (a model). `test/bugs/operator/apply_saves_temporary_limit.py` shows it.

**Fix:** an inventory changes neither the limits of a node's file nor those that it runs with. The node reports `file_limit_changes`, from which the command renders its file.
An install with the limits of the current file keeps the running ones.

**Cost:** each install loads the current file of a switch or reflector. An older node, or one whose file is invalid, still gets its running limits saved.

Tests: the script, `TestRolloutRendersLimitsOfFileInsteadOfRunningLimits`.

The expected failure `test/bugs/operator/apply_saves_temporary_limit_of_old_node.py` shows what remains.
