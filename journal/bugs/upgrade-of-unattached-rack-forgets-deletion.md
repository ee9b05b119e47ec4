# The upgrade of a rack process without a link forgets a confirmed detach

Found by an independent tester (a model). `test/bugs/operator/upgrade_of_unattached_rack_forgets_deletion.py` shows it.

- **Promise:** H13, O14.
- **Trigger:** every link of a rack is down. Its rack process of 0e3c786 confirms the detach of a managed VM, `evpn restart` upgrades that process, and the link returns.
- **Expected:** the address is withdrawn.
- **Got:** exit status 0. The address is still live 10 s after every node has settled.
- **Runs:** 2 of 2 fail. `--control`, without the restart, passes.
- **Cause, from the code:** `omitBlockedAnnouncements` (internal/ops/operator/restart_announcements.go) tests the feature level only for [standby links](upgrade-of-standby-rack-forgets-deletion.md), and not for `rack_unattached`.
- **Earlier builds, 1 run each:** 9b0f4c1 fails too. 0e3c786 passes, because its `restart` exits 2. So this is a regression since the release.

## Fix

`restart` [skips that process](upgrade-of-standby-rack-forgets-deletion.md#fix), and goes on with the others. Test: the script.
