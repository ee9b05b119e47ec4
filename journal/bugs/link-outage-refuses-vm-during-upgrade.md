# During an upgrade, a VM that is attached in a link outage stays refused

Found by an independent tester (a model). `test/bugs/operator/link_outage_refuses_vm_during_upgrade.py` shows it.

- **Promise:** B3, H14.
- **Trigger:** an upgraded rack process has no link when a managed VM is attached, without a sequence. Another rack has only a switch of 0e3c786.
- **Expected:** the VM is learned once the link returns.
- **Got:** the attach succeeds. The VM then is `refused` and unknown to the other switch, for all 10 s observed.
- **Runs:** 2 of 2 fail. `--control`, which attaches after the outage, passes.
- **Cause, from the code:** `queueAnnouncement` (internal/rack/announce.go) gives a delayed claim a revision unless its own switch is outdated. An upgraded switch refuses that too while `AreRevisionsForbidden`, and the rack never returns to revision 0.
- **Earlier builds, 1 run each:** 9e7446b passes, so this is a regression of [that fix](old-timeout-withdraws-only-copy.md). 0e3c786 has no revisions.

**Fixed** by undoing [the change that caused it](old-timeout-withdraws-only-copy.md). Test: the script.
