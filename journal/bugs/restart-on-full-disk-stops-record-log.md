# A restart on a full disk stops the record log

**Promise:** O5. Found by a tester (a model).

**Showed:** switches whose logs have a removal restart on a full disk. The next removal is not logged, although it fits the file's last block. After the loss of every reflector, a restore revives that subnet, in 5 of 5 runs.
c4f755eb passes, but only for the up to 85 entries of that block.

**Cause:** with `isUnsynced`, the first synced entry or verification after a start rewrites the file, which needs a free block. No append follows a failed rewrite.

**Fix:** that verification only syncs the file. A removal that needs a new block on a full disk is still only in memory, with a warning, until there is room.

**Test:** `storage/restart_on_full_disk_stops_record_log`.
