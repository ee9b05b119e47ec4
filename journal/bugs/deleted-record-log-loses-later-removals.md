# A deleted or truncated record log loses later removals

**Promise:** O5. Found by a tester (a model).

**Showed:** the log of one running switch was deleted, and the other's truncated within an entry. A subnet was removed afterwards. After the loss of every reflector's disk, a restore revived it. It is no regression: earlier builds have no log.

**Cause:** the writer never checks its file. It syncs later entries to the unlinked file, or at an offset that is no multiple of `entrySize`, and logs no warning.

**Fix:** before each synced entry the writer compares the file's size with its own count, and after a difference it warns and rewrites the file.

That left the earlier removals lost. The writer now keeps them in memory, and also [verifies the file](../switch-record-log.md#the-rules-for-disks) every 10 s and at its exit.

**Tests:** `storage/deleted_record_log_loses_later_removals`, `storage/deleted_record_log_loses_earlier_removals`, `recordlog.TestChangedFileIsRewrittenWithEveryRemoval`.
