# `retire` cannot end the reflectors' wait for a dead rack

- **Promise:** O6; docs/operations.md (`rack_awaited`): "Bring a link of it back, or retire it"; docs/incidents.md: "It also works while no reflector serves".
- **Trigger:** The reflectors lose their disks, a rack process dies, and its switches restart. Other switches keep running. A backup that is older than `tombstone_retention` is restored.
- **Expected:** `evpn retire racks-1` ends the wait, and the reflectors serve.
- **Got:** No reflector serves, and rr-1 reports `rack_awaited`. `retire` exits 2 with `no reflector is serving`. By the code, the wait lasts an hour. Retiring one of the rack's two switches with it times out, and `config apply` without the rack fails with `leaf-1: not ready` (1 run each). Retiring both switches with it works.
- **Runs:** 3 of 3 fail. `--control`, which keeps the disks, passes.
- **Cause:** `PlanRetirement` (internal/operator/retire.go) refuses unless a switch or reflector is retired too. `OpenWithoutRouters` keeps a retired rack that keeps a switch, so `isFabricRack` (internal/reflector/suspects.go) still awaits it. `checkSwitchLink` (internal/operator/apply_checks.go) asks a switch that has no table.
- **0e3c786:** passes, so this is a regression (1 run).

Found by an independent tester (a model). `test/bugs/operator/retire_refuses_awaited_rack.py` shows it.
