# `restart` fails on a rack process with an unattached rack

- **Promise:** O14; docs/operations.md: a node with a link that is down restarts.
- **Trigger:** Every switch of a rack with a VM is dead. `evpn restart` includes its rack process.
- **Expected:** The rack process restarts, and the later batches follow.
- **Got:** It restarts, and the command exits 2 after `--settle-timeout` with "pending announcements in rack 1". The later batches do not run. A second run fails before it restarts that process.
- **Runs:** 2 of 2 fail. `--control` passes.
- **Cause:** A new process announces its VMs, which cannot finish without a link. `countUnservedVMs` (internal/rack) counts them as `announcements_pending`. Neither `damage.contains` nor `isLasting` (internal/ops/operator/restart.go) accepts that for a rack with `rack_unattached`.
- **0e3c786:** It has the bug (1 run).

Found by an independent tester (a model). `test/bugs/operator/restart_fails_on_unattached_rack.py` shows it.

## Fix

`restart` does not wait for the announcements of a rack that the same status reports as `rack_unattached`. A rack that is newly unattached after the restart still fails the command. The command decides this, so it holds for a rack process of 0e3c786 too. Tests: the script, and `TestRestartAwaitsOnlyAnnouncementsThatCanBeAccepted`.
