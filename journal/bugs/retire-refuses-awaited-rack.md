# `retire` cannot end the reflectors' wait for a dead rack

- **Promise:** O6; docs/operations.md (`rack_awaited`): "Bring a link of it back, or retire it"; docs/incidents.md: "It also works while no reflector serves".
- **Trigger:** The reflectors lose their disks, a rack process dies, and its switches restart. Other switches keep running. A backup that is older than `tombstone_retention` is restored.
- **Expected:** `evpn retire racks-1` ends the wait, and the reflectors serve.
- **Got:** No reflector serves, and rr-1 reports `rack_awaited`. `retire` exits 2 with `no reflector is serving`. By the code, the wait lasts an hour. Retiring one of the rack's two switches with it times out, and `config apply` without the rack fails with `leaf-1: not ready` (1 run each). Retiring both switches with it works.
- **Runs:** 3 of 3 fail. `--control`, which keeps the disks, passes.
- **Cause:** `PlanRetirement` (internal/ops/operator/retire.go) refuses unless a switch or reflector is retired too. `OpenWithoutRouters` keeps a retired rack that keeps a switch, so `isFabricRack` (internal/reflector/suspects.go) still awaits it. `checkSwitchLink` (internal/ops/operator/apply_checks.go) asks a switch that has no table.
- **0e3c786:** passes, so this is a regression (1 run).

Found by an independent tester (a model). `test/bugs/operator/retire_refuses_awaited_rack.py` shows it.

## Fix

A repair must not need the service that it restores. `retire` now removes a rack from the nodes before the recovery if a reflector reports `rack_awaited` for it, and withdraws its addresses afterwards.
That alone failed with `switch 10.0.0.2 still has a link to rack 1`, because a switch told only a serving reflector of a changed rack list. It now tells a recovering one of removals.
The wait also outlasted that if a switch of the rack had died during it, and had left its attachment. `/v1/retire` with `keep_addresses` now removes such attachments during a recovery.

`config apply` without the rack still refuses, because no node can show that the rack is empty, and now names `retire`.
In the same state `drain`, `undrain`, `config diff` and `restart --force` of a reflector take effect. `forget` needs a table, and refuses.

**Cost:** a switch of 0e3c786 does not report the removal until its next session. Restart it, and retire again.

Tests: the script, `test/bugs/operator/retire_times_out_after_switch_dies_in_recovery.py`, `TestRetirementDropsAwaitedRackBeforeRecovery`, `TestRecoveringReflectorIsToldOfRemovedRack`.
