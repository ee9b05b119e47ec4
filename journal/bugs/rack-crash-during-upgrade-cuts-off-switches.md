# One crash of a rack process during the upgrade cuts off every old switch

- **Promise:** B3, O13, and "VMs may move meanwhile" (docs/operations.md: Upgrading from 0e3c786).
- **Trigger:** The documented steps, without `--force`. During step 3, after the first switch, one of its rack processes crashes, and its unit starts it with the binary of step 2. A managed VM then live-migrates into it (`vm prepare`, `vm activate`).
- **Expected:** The upgrade ends, and every switch follows the moves. At worst that one migration is refused.
- **Got:** The reflectors refuse all five old switches at once, although none was down or left out. Those miss every later move: a guest that migrates between two old rack processes is unreachable from a third rack. `restart --all` fails at the next switch after `--settle-timeout` ("no reflector is synchronized"), so the outage lasts until the operator runs it again.
- **Runs:** 3 of 3. It needs both releases, so 0e3c786 alone does not have it.
- **Control:** passes 2 of 2. The rack process does not crash.
- **Cause:** Only the command orders the upgrade (`checkUpgradeOrder`, internal/ops/operator/upgrade.go). An upgraded switch takes a revision as soon as one of its reflectors is upgraded (`AreAllOutdated`, internal/edge/feeds/feed.go), and `closeIfUndecodable` then ends the session of each old switch that imports the tenant segment. The running command reads `outdatedRouters` only once, in `PlanRestart`, so `isForcedFor` is false for them.
- **Same mistake:** A reboot of a rack's machine, or a rack process that is added, between step 2 and the last switch (not run).

## Fix

Until its table has had a revision, a reflector forbids revisions while some rack depends on its old switches, and tells the mesh and the upgraded switches (internal/reflector/upgrade.go).
`restart` reads `peer_outdated` before each batch, and repeats the restart of a node that was refused during its batch.

To forbid them beside any old switch would let one skipped switch stop every migration, although its racks have upgraded ones.

**Cost:** two more Signal kinds. Until each rack has an upgraded switch, the early rack process refuses a managed VM that needs a revision.
One that was prepared there before the crash, and is activated, has no traffic until then. The script therefore accepts a refused `vm prepare` that names this cause, and repeats the migration after the upgrade.

Go tests: `TestRevisionsAreForbiddenBesideOutdatedRack`, `TestRevisionIsRefusedWhileReflectorForbidsIt` and `TestRestartForcesNodeThatIsRefusedAfterSurvey`.

Found by an independent tester (a model). `test/bugs/operator/rack_crash_during_upgrade_cuts_off_switches.py` shows it.
