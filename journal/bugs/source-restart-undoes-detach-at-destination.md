# A restart of a migration's source undoes a detach at the destination

**Promise:** H13, H20. **Found** by a tester (a model), on real processes.

**Trigger:** the destination's switch is cut off, and the caller of a migration ends after the attach. 8 s later the `--tap` VM is detached at the destination. The source's process restarts before the heal.

**How it showed:** the source hosts the VM again. After the heal it is durable, and answers 10 of 10 pings. The known issue covers only a detach within 4 s.

**Cause:** `migrationOwner` keeps `firstBusyAt` and `lastBusyAt`, its only evidence of the destination's attach, in memory. They are not part of the stored `openMigration`.

0.4 passes the script, so this is a regression.

**Fix:** the source stores that the device was taken, as soon as it has seen that. A restart within those first 4 s still loses it, which is the known issue.

**Test:** `test/bugs/clients/source_restart_undoes_detach_at_destination.py`.
