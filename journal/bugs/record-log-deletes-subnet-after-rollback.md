# The record log deletes a subnet at the upgrade after a rollback

**Promise:** R3, O35. Found by a tester (a model).

**Showed:** a subnet was removed under 0.5. The fabric went back to 0.4 with its backup, as the changelog says, and a new guest was routed in the restored subnet. The next upgrade deleted that subnet, and every node was settled. It is a regression of 9ba409b0: a7c49262 passes.

**Cause:** 0.4 leaves the record logs in place, and the rollback's steps do not delete them. The logged tombstone supersedes the restored record at the next start of 0.5, however much later.

**Fix:** the changelog's rollback now deletes the logs, which is the script's control. Without that step it stays open: 0.4 leaves no trace on a switch, and to the next start its restored store is a late restore, after which a removal must hold.

**Test:** `storage/record_log_deletes_subnet_after_rollback`.
