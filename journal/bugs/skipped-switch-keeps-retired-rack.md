# A switch that `retire` skipped keeps the retired rack, and has no reflector

- **Promise:** O6, O20.
- **Trigger:** A switch is cut off, but keeps running, while one of its racks is retired. The partition heals, and the inventory is applied.
- **Got:** `refused by leaf-1: rack 3 has 1 addresses and no other link`. The reflectors refuse the switch, so it never gets the withdrawals. 0e3c786 has it too.
- **Control:** Restart the switch, and then apply the inventory.
- **Cause:** That of [skipped-switch-never-returns-after-apply](skipped-switch-never-returns-after-apply.md). Its fix does not apply, because only the switch still knows of the link, and its own report must not grant it a rack (S4).

## Fix

The reflector's NOTIFICATION lists the racks that it rejects. A switch without a reflector drops a failed link to such a rack, because it could withdraw none of its addresses anyway.
To drop any failed link without a reflector would leave the addresses of a dead rack that is not retired. Go test: `TestFailedLinkIsRemovedIfTheReflectorsRejectItsRack`.

Found by the author of that fix (a model). `test/bugs/operator/skipped_switch_keeps_retired_rack.py` shows it.
