# retire_removes_working_rack

- **Promise:** O7, B5.
- **Trigger:** A rack's two switches are cut off from the reflectors. They and the rack process answer the operator, and `show links` shows working links. `evpn retire --rack 2 -i inventory.yaml`.
- **Expected:** Exit 1 and no change: the rack has a working link, and its process answers.
- **Got:** Exit 0. The VM's address is withdrawn, the rack leaves the inventory, and the live switches drop its links. This differs from the documented cut-off site, because every node answers.
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. No partition.
- **Cause:** internal/ops/operator/retire.go:32 takes `--rack` without consulting the survey. internal/daemon/retire.go:84 knows only what reflectors hear.
- **Suggested fix:** Refuse if an answering rack process or switch reports a link of that rack as up or standby.
- **Same mistake:** None found.

## Fix

Absence at the reflectors was taken for death. `retire` now asks every switch and rack process that answers for its links, and every switch and reflector for its sessions. It refuses if any reports
a working link of a retired rack or switch, or a session with a retired node, or if a rack process that answers would leave the inventory. The checks of the rollout now precede the first withdrawal too.
Cost: two more queries per node.

Found by an independent tester (a model). `test/bugs/operator/retire_removes_working_rack.py` shows it.
