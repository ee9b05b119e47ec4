# A rolling restart disconnects the VMs of a rack whose disk has failed

A tester (a model) found it. `test/bugs/storage/restart_stops_rack_on_failed_disk.py` shows it.

- **Showed:** with EIO on `data_dir`, the process was settled, accepted the restart, and its successor exited: 0 of 10 pings.
- **Cause:** the check before a restart asked only whether a write was stalled, and no status showed a failed one.
- **Fix:** the store verifies or rewrites its files, and if it cannot write, reads them as the successor would. The process reports `disk_failing`. See [the rules for disks](../disk-rules.md).
- **Tests:** the script, and `TestCheckReadableRequiresEveryConfirmedRecord`.
