# A detach at a migration's destination is undone after an outage of the reflectors

Found by a tester (a model).

**Promise:** H13, H20. `docs/hosts.md` says that a VM never returns if the destination has had its device for over 2.5 s.

**How it showed:** neither rack's switch has a reflector, and the caller ends after the attach at the destination. The `--tap` VM is detached there 12 s later. When the source's switch has a reflector again, before the destination's, the source hosts the VM, which stays durable and answers 10 of 10 pings.

**Cause:** without an answer of a switch, `migrationOwner.reviewOffer` tries the device only once. So `lastBusyAt` stays at `firstBusyAt`, and [the evidence](detach-at-cut-off-destination-is-undone.md) never arises.

0.4 passes the script, so this is a regression.

**Fix:** while the VM may not return, each review opens the device and reverts that, until it has been free once. Reading the carrier instead would have no effect on the device, but it counts the 2 s for which a failed attach offers the descriptor,
and that guest would end in no rack. `TestSourceWithoutSwitchNoticesTakenDevice` shows it too.

**Test:** `test/bugs/clients/detach_in_reflector_outage_is_undone.py`.
