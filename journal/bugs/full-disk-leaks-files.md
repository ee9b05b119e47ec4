# A full disk makes the store leak two files per second, until it cannot recover

**Promise:** C23 (no acknowledgement only "until the disk recovers").

**Trigger:** the volume of `data_dir` is full, and the reflector opens its store again (the script restarts it). Later the operator deletes the file that filled the volume.

**Expected:** bounded disk use, and acknowledgements once the space is free.

**Got:** `format-2/` grows by 2 files per second without bound: 172,800 per day. Once they have taken every inode, freeing the space does not help. With 110 of 128 MiB free, new VMs stay `pending`, also after another restart. The script's volume has 48 inodes; by extrapolation, 1 GiB of ext4 lasts 9 hours. With inodes left, the store recovers.

**Runs:** 3 of 3. **Control** (the volume is not filled): durable, 11 files.

**Cause:** each retry of `openForCommits` (internal/sys/store/store.go:376) calls `pebble.Open`, which creates a new sstable to flush the log. The write fails, and from then on `failStopFS.Remove` (internal/sys/store/failstop.go:117) discards every deletion. Pebble deletes obsolete files only after a successful open, which needs new inodes.

**Fix:** after a failed open, delete the files that it created and that no installed manifest names. Or test for free space with one temporary file before each retry.

**Same mistake:** any error that persists during the open, such as a quota or failing fsync, should leave a partial sstable per retry (not run).

## Fix

After an opening that a write error has ended, the store deletes the files that the attempt created, unless Pebble got as far as a marker, which installs a manifest. Before that nothing
refers to them, whichever write failed. A test for free space was not used, because it would not cover a quota or a failing fsync. It costs nothing.

Found by an independent tester (a model). `test/bugs/operator/full-disk-leaks-files.py` shows it.
