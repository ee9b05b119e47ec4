# A pending attach in a rack with only standby links stops an upgrade

Found by an independent tester (a model). `test/bugs/operator/pending_attach_on_standby_rack_stops_upgrade.py` shows it.

- **Promise:** O14.
- **Trigger:** the only switch of rack 1 is cut off from the reflectors, and a VM is attached to its rack process of 0e3c786. `restart racks-1 racks-2 --parallel 1` runs.
- **Expected:** racks-1 is restarted or skipped, and racks-2 is upgraded.
- **Got:** exit status 2 at the settle timeout. racks-2 is not upgraded.
- **Runs:** 2 of 2 fail. `--control`, which attaches the VM before the partition, passes.
- **Cause, from the code:** `omitBlockedAnnouncements` (internal/ops/operator/restart_announcements.go) cannot distinguish an attach from [a deletion](upgrade-of-standby-rack-forgets-deletion.md). The timeout is no `ErrRefused`, so the command stops instead of skipping the process.
- **Earlier builds, 1 run each:** 9b0f4c1 passes, so this is a regression of e5e61900. The command of 0e3c786 exits 2 too.

## Fix

`restart` [skips that process](upgrade-of-standby-rack-forgets-deletion.md#fix), and goes on with the others. Test: the script.
