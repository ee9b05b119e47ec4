# One start with a mistyped rack ID deletes that rack's VMs

A tester (a model) found it. `test/bugs/storage/restart_without_rack_deletes_vms.py` shows it.

- **Showed:** correcting the file brought no VM back.
- **Cause:** a start deleted the records of unknown racks, and the check before a restart ignored `racks`.
- **Fix:** [such a start fails](../dormant-racks.md), and the restart is refused. See [the rules for disks](../disk-rules.md).
- **Tests:** the script, and `TestStartWithoutRackKeepsItsVMs`.
