# An upgrade with `--admin` on one machine cuts off the nodes of the others

- **Promise:** O14; docs/operations.md: the rack processes come last.
- **Trigger:** A fabric of 0e3c786 is upgraded machine by machine with `evpn restart --all --admin`. The first has a reflector, a switch and a rack process. A managed VM is then attached.
- **Expected:** The rack process is skipped, as with `-i`.
- **Got:** It is upgraded, and its first revision ends the sessions of the other machine's switch and reflector. `restart` on that machine then skips both.
- **Runs:** 1 of 1 fails. `--control` passes.
- **Cause:** `checkUpgradeOrder` (internal/ops/operator/upgrade.go) took the nodes of `--admin` for the whole fabric.

A lead of an independent tester (a model). `test/bugs/operator/upgrade_of_one_machine_cuts_off_others.py` shows it.

## Fix

A rack process of 0e3c786 is also skipped while a node of `--admin` has a session or a working link with a switch or reflector outside it. Tests: the script, and `TestRackProcessIsNotUpgradedBeforeUnlistedRouter`. Cost: on several machines and without `-i`, the upgrade of each rack process needs `--force`.
