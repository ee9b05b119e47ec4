# One old switch beside a stopped rack process stops the live migrations of every rack

- **Promise:** H7, B3, and the table of docs/operations.md (Upgrading from 0e3c786): revisions are refused only "until each rack has an upgraded switch", and a switch that was down is cut off instead.
- **Trigger:** One of a rack's three switches is down during the upgrade, and returns with 0e3c786. Every other node is upgraded. Before the fabric's first revision, that rack's process stops.
- **Expected:** Live migrations between two other racks work.
- **Got:** `vm prepare` is refused there, with an error that names a switch of the right release and not the old one. For a VM that was prepared earlier, `vm activate` exits 0, the VM is `refused`, and the tables keep it in the rack that it has left.
- **Runs:** 4 of 4. The rule is new in 9dbbb27, so 0e3c786 does not have it.
- **Control:** passes 2 of 2. The rack process keeps running.
- **Cause:** `hasOutdatedRack` (internal/reflector/upgrade.go) takes every rack in the old switch's Hello, also one whose link to that switch is down. Such a rack has nothing to lose.
- **Proposed fix:** count a rack only if its link to an old switch is not down.

## Fix

Revisions are forbidden only for a rack that they would disconnect. A rack with a connected upgraded switch no longer counts while its links to old switches are down.
One with only old switches still counts, because its process may be restarting, and would return to switches that are cut off.

Go test: `TestRackWithoutOutdatedLinkPermitsRevisions`.

Found by an independent tester (a model). `test/bugs/operator/dead_rack_forbids_revisions.py` shows it.
