# A watch keeps an address that a restore has lost

Found by a tester (a model), in a run with random faults. **Promise:** A6, `watch --list` builds a true copy, which may lack changes only until the next `watching`.

A VM is created after a backup, and ends with its server. Every reflector and switch is lost, and the backup is restored. A running watch prints `watching` again, and no withdrawal of that address, which no node has.

**Cause:** `watchTable.endListing` (`client/watchtable.go`) takes an absent record for a lag of the reflector, until the watermark passes its claim. By reading, that takes at least `tombstone_retention`, and has no bound while a reflector is absent.
The stream does not say that the fabric has lost its table.

**Fix:** the watcher says `not synchronized` while its copy has a location or an IP that its reflector lacks (`TestWatchReportsThatItsCopyIsAheadOfTheReflector`).

**Remains:** the withdrawal is still late, so `core/watch_keeps_address_after_restore` is an expected failure.

**Failed attempt:** the watcher withdrew each address that a serving reflector with a complete mesh lacks. The script then passed. But with the rack process paused for 3 s instead of ended, the watcher withdrew a running VM, and an orchestrator may act on that.
The present one says `not synchronized`, and then `synchronized again`. No node can tell the two histories apart until the rack returns, and the fabric gives a rack without a link `address_timeout` (300 s). So no watcher can be right in both within the script's 20 s.
