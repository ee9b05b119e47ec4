# A rack whose switches have no reflector stops a rolling restart

Found by an independent tester (a model). `test/bugs/operator/restart_fails_on_standby_rack.py` shows it.

- **Promise:** O14.
- **Trigger:** the only switch of rack 1 is cut off from the reflectors. `restart racks-1 racks-2` runs.
- **Expected:** racks-1 is restarted or skipped, and racks-2 is restarted.
- **Got:** exit status 2 at the settle timeout, with `pending announcements in rack 1: 1`. racks-2 is not restarted.
- **Runs:** 2 of 2 fail. `--control`, with a second switch, passes.
- **Cause, from the code:** `isLasting` (internal/ops/operator/restart.go) tolerates `link_standby`, but `omitBlockedAnnouncements` (internal/ops/operator/restart_announcements.go) covers only [an unattached rack](restart-fails-on-unattached-rack.md).
- **Earlier builds, 1 run each:** 0e3c786 and 9e7446b fail too, so this is no regression.

## Fix

`restart` does not wait for the announcements of a rack whose links are all standby or down. It still waits for a link that was up before. Test: the script.
