# `TestPowerLossKeepsReportedCommits` can deadlock

Found by a developer (a model), in the README's test command on three cores.

- **Got:** the test waited for 23 minutes, until it was stopped.
- **Cause, from the goroutine dump:** `ReuseForWrite` of Pebble's in-memory file system takes a read lock twice. The test's `CrashClone` asked for the write lock in between. The product does not use that file system.

## Fix

The tests' `crashableDisk` runs the two calls under one mutex. The library already treats `ReuseForWrite` as atomic, so no crash point is lost.
