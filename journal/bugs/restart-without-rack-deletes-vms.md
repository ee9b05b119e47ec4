# One start with a mistyped rack ID deletes that rack's VMs

A tester (a model) found it. `test/bugs/storage/restart_without_rack_deletes_vms.py` shows it.

- **Showed:** correcting the file brought no VM back.
- **Cause:** a start deleted the records of unknown racks, and the check before a restart ignored `racks`.
- **Fix:** such records stay, and are restored when [the ID is corrected](../dormant-racks.md), also by a reload. A restart without a rack that has devices is refused. See [the rules for disks](../disk-rules.md).
- **Tests:** the script, and `TestStartWithoutRackKeepsItsVMs`.
