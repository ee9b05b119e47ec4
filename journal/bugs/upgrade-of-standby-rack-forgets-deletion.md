# The upgrade of a rack process with only standby links forgets a confirmed detach

Found by an independent tester (a model). `test/bugs/operator/upgrade_of_standby_rack_forgets_deletion.py` shows it.

- **Promise:** H13, O14.
- **Trigger:** the only switch of a rack is cut off from the reflectors. Its rack process of 0e3c786 confirms the detach of a managed VM, `evpn restart` upgrades that process, and the partition heals.
- **Expected:** the address is withdrawn.
- **Got:** exit status 0. The address is still live 10 s after every node has settled. By the code, it stays until `address_timeout`.
- **Runs:** 2 of 2 fail. `--control`, without the restart, passes.
- **Cause, from the code:** `hasOnlyStandbyLinks` (internal/ops/operator/restart_announcements.go) omits the pending announcements also of a process of 0e3c786, which does not save its deletions.
- **Earlier builds, 1 run each:** 0e3c786 and the parent of 648a646 pass, because their `restart` exits 2. So this is a regression of [that fix](restart-fails-on-standby-rack.md).

## Fix

`restart` skips a process of 0e3c786 that has a pending announcement in a rack without an active link, unless `--force` is given. The first version waited instead, and only for standby links. Tests: the script, `TestOnlyUpgradedRackProcessRestartsWithAnnouncementsOnStandbyLinks`.
