# A reflector takes its repaired, outdated disk for current

A tester (a model) found it. `test/bugs/storage/reflector_accepts_returned_disk.py` shows it.

- **Showed:** after `umount`, `fsck` and `mount`, the changes of that time never reached the disk, and a restart revived a deleted VM.
- **Cause:** the rewrite below the mount point numbered its commits from 1, so the returned database had a higher number than required.
- **Fix:** the numbers continue across a rewrite, and a reopened database must end with the number and the metadata of a commit of this process. See [the rules for disks](../disk-rules.md).
- **Tests:** the script, and `TestStoreKeepsWhatItHasReported`.
