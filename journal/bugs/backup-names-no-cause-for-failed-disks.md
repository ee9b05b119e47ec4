# A backup from the last intact disk is refused without a cause

**Promise:** docs/incidents.md, Backup and restore. **Found** by a tester (a model), on real processes.

**Trigger:** the disks of two of three running reflectors fail.

**How it showed:** The third waits 20 s, and refuses with "the store may still lack records after 20s:" and nothing after the colon. `--force` works, but the error does not name it.

**Cause:** `Checkpoint.checkQuorum` reports only a disconnected voter, not one that cannot store its vote. The timeout prints the reflector's own reasons, of which it has none.

0.4 writes the backup at once.

**Not fixed.**

**Test:** `operator/backup_names_no_cause_for_failed_disks`.
