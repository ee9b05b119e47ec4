# A restored unmanaged address outlasts the recovery

**Found** by CI.

**Promise:** O5.

**How it showed:** an unmanaged VM times out after a backup. Every reflector and switch is lost, and the backup is restored. Once every node is settled, the table still has the address; 15 s later it is gone.
With 42 copies of the script at once, it failed 2 of 14 times at a7c49262, 8 of 14 at c6e070f3 and 4 of 14 at 4d5c9f44. So the bug is older than the work on speed, which may have made it more frequent.

**Cause:** not traced. Not fixed.

**Test:** `test/bugs/networks/restore_undoes_later_changes.py`, now an intermittent expected failure.
