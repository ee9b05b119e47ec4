# An upgrade in another order loses attaches and migrations silently

**Trigger:** a rack process is upgraded before its switches or the reflectors, and attaches a VM whose record has a revision.

**Got:** `attach` succeeds, and the address reaches no table. An old switch drops the whole datagram, and an old reflector acknowledges a route that it has skipped.

**Cause:** nothing told a node that its peer lacks revisions, and nothing enforced the order.

**Fix:**

- A switch marks its link tokens, and a rack sends no revision on a link without the mark. A switch whose reflectors are all old refuses one, because [its sessions would end](old-reflector-counts-as-second-replica.md).
- If no switch of the rack can take it, the VM is `refused` with that cause, so its attach or migration fails.
- `evpn restart` skips an old rack process while an old switch or reflector answers. It reads `feature_level` of the status, because development builds share one version text.

**Cost:** in that order, a managed VM with an orchestrator's number, or from an upgraded rack, cannot enter the rack until its switches and a reflector are upgraded.

Found by an independent tester (a model). `test/bugs/operator/old_reflector_ignores_revised_routes.py`, `TestOutdatedSwitchGetsNoRevision`,
`TestRevisionIsRefusedWhileEveryReflectorIsOutdated` and `TestRackProcessIsUpgradedLast` show it.
