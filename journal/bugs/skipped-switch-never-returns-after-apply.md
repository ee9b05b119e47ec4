# A switch that `config apply` skipped during a partition stays without a reflector, and no further apply repairs that

- **Promise:** O19 (`--skip-unreachable`), O20 (a second run continues).
- **Trigger:** A site with leaf-1, leaf-2 and racks 1 and 3 is cut off. The inventory moves one link of rack 3 from leaf-1 to leaf-3, and is applied with `--skip-unreachable`. The partition heals, and the inventory is applied again.
- **Expected:** Exit 0, and leaf-1 serves.
- **Got:** Each run exits 1 with `refused by leaf-1: rack 3 has 1 addresses, and no reflector confirms that it has another link`. leaf-1 stays without a reflector, also for its other rack.
- **Runs:** 3 of 3. 0e3c786 passes, so this is a regression.
- **Control:** passes 2 of 2. The edit is applied only after the heal.
- **Cause:** The first apply removes rack 3 from the reflectors' entry of the skipped switch, so they refuse its sessions. Without a session, the switch refuses to drop a working link (`Reconfigure`, internal/edge/reconfigure.go). The rack process would take the link down, but changes only after the switches.

## Fix

See [apply-stalls-on-new-reflector-and-removed-link](apply-stalls-on-new-reflector-and-removed-link.md). The next apply permits the old rack again, waits until the switch is synchronized, and drains the link.
Cost: it waits `--settle-timeout` for a switch that answers the operator and stays without a reflector. Open: [a retired rack](skipped-switch-keeps-retired-rack.md).

Found by an independent tester (a model). `test/bugs/operator/skipped_switch_never_returns_after_apply.py` shows it.
