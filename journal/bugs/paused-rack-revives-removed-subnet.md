# A paused rack revives a removed subnet

**Promise:** S1, R3. **Found** by a developer (a model), by reading; then shown on real processes.

**Showed:** a rack process was paused through a `remove-subnet` and a `delete`, until every reflector had lost its disk while the switches restarted. It returned both definitions, and the VNI's next tenant was routed in the former network.

**Cause:** a removal awaits no rack, and the switches that had confirmed it stored nothing.

**Fix:** [a switch logs each removal](../switch-record-log.md). A rack's definition passes one of its own switches, and each of those has had the removal.

**Tests:** `networks/paused_rack_revives_removed_subnet`, `edge.TestSwitchLogsMovesAndRemovals`.
