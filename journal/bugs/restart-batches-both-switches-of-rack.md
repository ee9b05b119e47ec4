# `restart` puts both switches of a rack in one batch if a cut-off reflector has restarted

- **Promise:** O13.
- **Trigger:** Site 0 is cut off from site 1, and its reflector rr-1 restarts. The operator reaches both sites. `evpn restart leaf-3 leaf-4`, the two switches of a rack in site 1.
- **Expected:** Two batches.
- **Got:** `batch 1 of 1: leaf-3 leaf-4`. The harm seen was small: the switches' own last-link check refused one drain, so that switch was skipped with exit 1, and at most 1 datagram was lost. That check has a race (concurrent-drains-take-last-link), and `--force` omits it.
- **Runs:** 6 of 6.
- **Control:** passes 2 of 2. The same partition without the reflector's restart.
- **Cause:** `PlanRestart` takes the siblings from the attachments of one reflector, the first with the most addresses (internal/ops/operator/survey.go). A restarted one has every address from its disk, but no attachment from beyond the partition.
- **Suggested fix:** Take each switch's racks from the inventory or from the switch itself.
- **Same mistake:** `checkRemovals` and `finishSwitch` use the same list. In one such scenario `config apply -i` missed its refusal, and stopped only at its wait for the mesh (3 of 3, no harm).

## Fix

The batches come from the links that the switches themselves report. `drain` prefers a reflector of its target, and `config apply` also checks the racks in the reflectors' configuration and at the switches. Cost: one query per switch.

Found by an independent tester (a model). `test/bugs/operator/restart_batches_both_switches_of_rack.py` shows it.
