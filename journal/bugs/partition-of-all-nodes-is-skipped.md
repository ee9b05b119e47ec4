# The lab skips a partition of all nodes, and the run passes

- **Promise:** L8 (docs/lab.md: nodes of `target` count in `from` if it has no others).
- **Trigger:** A scenario with `{action: partition, target: {role: any}}` and the default `from`.
- **Expected:** The nodes are cut off from each other, or the scenario is an error.
- **Got:** Exit 0 and `PASS` with no fault. Only a progress line says that the target `is already killed or matches nothing`. The report has no trace of it.
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. `from: {role: any}` is given.
- **Cause:** `ResolveFault` applies that rule only if `source.From != nil` (internal/lab/plan/targets.go).
- **Suggested fix:** Apply it to the default too, or refuse the scenario.
- **Same mistake:** None found.

## Fix

Found by an independent tester (a model). The rule now applies to the default `from` too. `plan.TestPartitionOfEveryNodeCutsEveryPair` and `test/bugs/lab/partition_of_all_nodes_is_skipped.py` show it.
