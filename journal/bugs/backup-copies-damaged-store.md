# backup_copies_damaged_store

- **Promise:** O3, O4.
- **Trigger:** One bit flips in a running reflector's store. Then `backup` to a file that holds a good backup.
- **Expected:** The backup fails and keeps the file, or is complete. `restore` refuses a damaged one.
- **Got:** `backup` exits 0 and replaces the good file. With the bit in the write-ahead log, `restore` exits 0 with about half of the 20 addresses. With the bit in a table file, `restore` refuses, and no usable backup remains. The reflector stays settled.
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. No bit is flipped.
- **Cause:** internal/sys/backup/backup.go, `Write`, archives the checkpoint without reading it. internal/sys/store/store.go, `writeSnapshot`, omits the `COMMIT` marker, so Pebble takes the damage for a torn write.
- **Suggested fix:** Write the marker into the snapshot. Open and scan the snapshot before its first byte is sent, and start the store's rewrite if that fails.
- **Same mistake:** The lab's snapshots use `writeSnapshot` too.

## Fix

The snapshot now has the `COMMIT` marker, and the reflector opens and reads all of it before it sends a byte. Damage fails the backup, and starts the store's rewrite from memory.
`restore` uses the marker too. It cannot find such damage in a backup of 0e3c786, which has none; `TestBackupOfPreviousReleaseOpensWhole` opens an intact one.
Cost: one scan of the store per backup, off the event loop. A client that stops reading for a minute is disconnected, since it held the reflector's one backup slot.

Found by an independent tester (a model). `test/bugs/operator/backup_copies_damaged_store.py` shows it.
