# `evpn restart` stops a reflector with a read-only disk for good

A tester (a model) found it. `test/bugs/storage/restart_stops_reflector_on_read_only_disk.py` shows it.

- **Showed:** the reflector served before, and its successor could not open the lock file.
- **Cause:** the check before a restart assumed that a node starts on the directory in use.
- **Fix:** the store takes its lock again and reopens its database, as the successor would. See [the rules for disks](../disk-rules.md).
- **Tests:** the script, and `TestCheckRestartRefusesOnlyWhatStopsTheNextProcess`.
