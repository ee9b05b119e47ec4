# `retire` overwrites another node's hand-written file, and resets its limits

- **Promise:** O6, S14; docs/deployment.md: "a node with other limits needs a hand-written file".
- **Trigger:** leaf-1 has a hand-written file with `limits.addresses_per_rack: 2`. An unrelated switch dies, and is retired.
- **Expected:** leaf-1 keeps its limit, which the inventory cannot state, or the command refuses.
- **Got:** Exit 0. The file is replaced without a copy, the default limit applies at once, and a third VM is admitted. `--dry-run` does not mention leaf-1. By the code, each `config apply -i` does the same.
- **Runs:** 3 of 3 fail. `--control`, which does not retire the switch, passes.
- **Cause:** `buildNodes` (internal/ops/deploy/nodes.go) renders the default limits, and `installContent` (internal/daemon/reload.go) replaces any file, also one without the generated header.
- **0e3c786:** has it (1 run).

Found by an independent tester (a model). `test/bugs/operator/retire_resets_hand_written_limits.py` shows it.

## Fix

An inventory changes nothing that it cannot state. `PlanRollout` takes [the limits of each node](apply-saves-temporary-limit.md) from its comparison, and renders its file with them. That covers `retire`, `config apply` and `config diff`, and nodes of 0e3c786.

**Cost:** a second comparison if any node has other limits. The file's comments are still replaced.

Tests: the script, `TestRolloutKeepsLimitsOfNodes`.
