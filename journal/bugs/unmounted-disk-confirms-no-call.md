# A rack process confirms calls below the mount point of its disk

It was found while fixing [the returned disk](vm-store-ignores-returned-disk.md); a tester (a model) had suspected the late mount. `test/bugs/storage/unmounted_disk_confirms_no_call.py` shows it.

- **Showed:** a VM that was attached during an unmount was gone after a stop, the mount and a start. A start before the mount had no VM, and no error.
- **Cause:** a missing directory was always taken for a deleted one, and created again.
- **Fix:** the store and its location files know the mount point. See [the rules for disks](../disk-rules.md).
- **Tests:** the script, and `TestEmptiedOrUnmountedStoreIsNotTakenForNew`.
