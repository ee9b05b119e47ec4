# `retire` of reflectors and a rack leaves live switches without any reflector, and `config apply` cannot repair that

- **Promise:** O6 ("its switches get another"), O20 (a second run continues).
- **Trigger:** rr-1, rr-2 and racks-3 are destroyed. leaf-1 and leaf-2 use only those two reflectors, and have links to racks 1 and 3. rr-3 serves. Run `evpn retire rr-1 rr-2 racks-3`.
- **Expected:** Both switches use rr-3, and drop rack 3.
- **Got:** It prints `Retired`, edits the inventory, and fails with `rack 3 has 1 addresses and no other link`. Each further `config apply` fails in the same way. Both switches stay without a reflector, so a new VM in the healthy rack 1 is not learned.
- **Runs:** 5 of 5, once with leaf-2 destroyed too. 0e3c786 has it too.
- **Control:** passes 2 of 2. It retires the reflectors first, and then the rack.
- **Cause:** rr-3 gets an entry with only the final racks of each switch (`Reflector.KeepRemoved`, internal/config/transition.go), and refuses a switch that still has rack 3. The switch drops rack 3 only once it has the withdrawals (`Reconfigure`, internal/edge/reconfigure.go), which need that session.
- **Same cause:** Moving a live rack in the inventory before `retire rr-1 rr-2` also left a switch without a reflector, in 1 run.

## Fix

See [apply-stalls-on-new-reflector-and-removed-link](apply-stalls-on-new-reflector-and-removed-link.md). The new reflector permits the retired rack until the switch has the withdrawals and drops it.

Found by an independent tester (a model). `test/bugs/operator/retire_leaves_switches_without_reflector.py` shows it.
