# A dead rack process makes its switches degraded on the page

- **Promise:** O34.
- **Priority:** 3.
- **Trigger:** A rack process is killed.
- **Got:** The page lists it and its rack as down, and also each of its switches as degraded.
- **Runs:** 3 of 3 at 2e9e2cc1.
- **Control:** passes 3 of 3. A switch is killed.
- **Cause:** `observation.assessNode` (internal/ops/web/health.go) omits only the reasons whose `peer` is down. A switch's `link_down` names a rack, and no peer.

## Fix

A switch's `link_down` is omitted if the rack's process is down. A switch whose racks all have dead processes was even listed as down, and is now up.
Test: `TestStoppedRackProcessIsDownAndItsSwitchIsUp`.

Found by a tester (a model). `test/bugs/operator/dead_rack_process_degrades_its_switches.py` shows it.
