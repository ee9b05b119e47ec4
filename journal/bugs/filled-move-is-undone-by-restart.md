# A restarted switch forgets the moves that it got in a fill

Found by a tester (a model). **Promise:** B3, "An older location never overrides a newer one, even after restarts."

A site's reflector is stopped while a VM moves and another is deleted, in a tenant segment of 4,200 addresses. The site's switch joins that segment and gets both changes.
The site then restarts in a partition, with every disk intact. The switch serves the former rack and the deleted VM until the heal. With 4,000 addresses, below `lookup_threshold`, it is right.

**Cause:** a join calls `logTable`, but `InstallFill` (`internal/edge/lookups.go`) only `logSuccessors`. [The log's design](../switch-record-log.md#what-remains) notes that, and no test or known issue did.

**Fix:** the pass that follows a fill logs them. It runs in steps, while `logTable` would hold the loop for 50 ms per million addresses.

**Tests:** `core/filled_move_is_undone_by_restart`, `TestSwitchLogsTheMovesAndDeletionsOfAFill`.
