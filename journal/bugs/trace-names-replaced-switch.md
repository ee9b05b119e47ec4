# `trace` names a replaced switch, and fails for a flow that works

- **Promise:** O27.
- **Trigger:** A dead switch is replaced by one with the same address and a lower router ID, by `config apply` without `retire`. The ingress switches restart later.
- **Expected:** The trace reaches the rack, as real frames do.
- **Got:** Exit 1, with `tunnels to 10.0.0.9` and `switch 10.0.0.9 is not among the nodes`.
- **Runs:** 3 of 3 fail. `--control`, which retires the switch first, passes.
- **Cause:** `config apply` leaves the attachments of a dead switch that the inventory lacks. `FindRouterID` (internal/edge/paths/describe.go) returns the last remote with the endpoint, even an unreachable one.
- **0e3c786:** has it (1 run).

Found by an independent tester (a model). `test/bugs/operator/trace_names_replaced_switch.py` shows it.

## Fix

`FindRouterID` prefers a reachable switch. Nothing else in the switch compares a remote's endpoint to find it.

Tests: the script, `TestEndpointBelongsToReachableSwitch`.
