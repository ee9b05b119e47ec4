# A stale drain marker makes `restart` end an operator's drain

- **Promise:** O12.
- **Trigger:** `restart -i` gets SIGKILL while it has drained a switch of 0e3c786. The operator undrains and upgrades the switch with `--admin`, and later drains it with `--admin`. `restart -i` follows.
- **Expected:** The drain stays.
- **Got:** The command ends it, and exits 0 without a warning.
- **Runs:** 2 of 2 fail. `--control` passes.
- **Cause:** `listMarkedDrains` (internal/ops/operator/drainmarkers.go) attributes any drain to the marker beside the inventory, which commands without that inventory do not remove.
- **0e3c786 and 012c370:** 012c370 has it. 0e3c786 passes (1 run each).

Found by an independent tester (a model). `test/bugs/operator/stale_marker_ends_operator_drain.py` shows it.

**Fix:** a marker stands only for a record that the node cannot keep. An upgraded node saves and reports each drain without `temporary` in `permanent_drains`, and the command then removes the marker and keeps the drain.

**Not covered:** an operator who undrains and drains with `--admin` while the node still runs 0e3c786, whose drains have no identity.

Tests: the script, `TestStaleMarkerEndsNoPermanentDrain`, `TestOnlyRequestMakesDrainPermanent`.

The expected failure `test/bugs/operator/stale_marker_ends_drain_of_old_node.py` shows what remains.
