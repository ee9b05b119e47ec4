# One edit that replaces every reflector loses acknowledged addresses

- **Promise:** B4, O20.
- **Priority:** 2.
- **Trigger:** One edit adds two reflectors and removes both old ones, while the only switch of a rack is stopped. `config apply -i --skip-unreachable` runs, and the old reflectors are stopped, as docs/deployment.md says.
- **Got:** The new reflectors serve without that rack's address, long before its timeout. Seen once without any fault: before the apply, the commands took their empty tables for the fabric's. `network create` then accepted an L3 VNI in use, and after the apply the existing network was in a conflict.
- **Runs:** 3 of 3 at 2e9e2cc1.
- **Control:** passes 3 of 3. One edit adds the new reflectors, and a second removes the old ones.
- **Cause:** `Rollout.Run` (internal/ops/operator/apply.go) changes only the nodes of the new inventory. So the old and the new reflectors never have a session, the new ones get only what running switches hold, and `CheckRemovals` does not require that a reflector stays.

## Fix

`checkRemovedReflectors` refuses an edit that takes a switch from a connected reflector, unless a reflector of the inventory has a session with a removed one, or
already has that switch's links. The second condition admits a switch that earlier runs have skipped. Dead reflectors can still all be replaced at once.

Rejected: letting the rollout add the new reflectors to the old ones. It renders files only from the inventory, which no longer has their settings.

For the commands that read the edited inventory before the apply, see [the next entry](unadmitted-reflectors-accept-network-call.md). Test: `TestRolloutKeepsTableOfRemovedReflector`.

Found by a tester (a model). `test/bugs/operator/apply_replacing_all_reflectors_loses_addresses.py` shows it.
