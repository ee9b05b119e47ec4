# After its disk returns, a rack process stores nothing

A tester (a model) found it. `test/bugs/storage/vm_store_ignores_returned_disk.py` shows it.

- **Showed:** after an unmount of 2 s every call succeeded, and a restart had none of them.
- **Cause:** the process wrote a new generation below the mount point, and then took the returned files for those, by their sizes.
- **Fix:** each write names the bytes that it replaces, and a mismatch causes a snapshot. Nothing is written while the file system is unmounted. See [the rules for disks](../disk-rules.md).
- **Tests:** the script, and `TestStoreKeepsWhatItHasConfirmed`.
