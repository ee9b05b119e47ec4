# A restore revives a subnet that was removed before the upgrade

**Promise:** O5, and [docs/incidents.md](../../docs/incidents.md#backup-and-restore). Found by a tester (a model).

**Showed:** a subnet was removed under 0.4, after a backup. The fabric was upgraded, and both switches logged that removal. Each reflector's `format-2` was moved away, as `evpn restore` says,
and the backup was restored while the switches restarted. The subnet existed again. With `format-03` deleted too, it stays removed. 0.4 has no record log, and promises no such removal.

**Cause:** [9696f58d](record-log-deletes-subnet-after-rollback.md) exempts a backup only if the guard file is missing. That file outlasts the database, so `readUnloggedUntil` returns the time of the upgrade,
and each switch cancels the only copy of the removal.

**Fix:** `readUnloggedUntil` returns zero for every backup. The reflector's next start states the file's time again, by when the switches that ran have passed their removals on.

**Test:** `storage/restore_after_upgrade_revives_subnet`.
