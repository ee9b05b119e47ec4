# `backup` replaces a complete file after the reflectors have lost their tables

- **Promise:** O3; docs/incidents.md: a reflector refuses if no switch of some rack is heard and all have lost their tables.
- **Priority:** 1.
- **Trigger:** Both reflectors lose their disks, and the switches in reach restart. Another rack and its switches are cut off, and still have their addresses. `evpn backup` runs, as from a timer. In a fabric that is younger than `tombstone_retention`, no switch needs to restart.
- **Got:** The command exits 0, and replaces a backup of 6 addresses by one of 1. Seen once without any fault: new reflectors that replace all others in the inventory, and wait for `config apply`, give exit 0 with an empty table.
- **Runs:** 3 of 3 at 2e9e2cc1.
- **Control:** passes 3 of 3. The switches in reach do not restart. The command then exits 2, and keeps the file.
- **Cause:** `Reflector.checkUnreachedRacks` (internal/reflector/backup.go) skips the test of the racks if `Server.IsContinuous`. Reflectors that learn no watermark begin a new history, which `advanceVerification` (internal/replication/replica/server_retention.go) makes continuous at once, although they have skipped switches.

## Fix

Reflectors with empty disks cannot tell a first start from the loss of every table. So for the first hour of a history, `MaxSwitchAbsence`, a backup
needs evidence for each rack: a working link on a heard switch, or an address in the table after the mesh has heard every switch.
The start of the history is the end of its first gap, which is stored and inherited.

| option | why not |
|---|---|
| always require a working link of each rack | one dead rack would prevent every backup |
| `isHistoryNew` | only the reflector that proves the first `verifiedAt` has it, and a restart loses it |
| only require that every switch was heard | restarted switches know nothing of a rack that is cut off |

Cost: in a fabric's first hour, an empty rack without a link needs `--force`. After the hour, the addresses of a rack that is still away count as lost, as in the recovery itself.
Test: `TestBackupOfRecentHistoryNeedsEachRack`.

Found by a tester (a model). `test/bugs/operator/backup_after_lost_disks_replaces_complete_file.py` shows it.
