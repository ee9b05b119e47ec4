# A start without the mount uses an outdated VM store, and then overwrites the current one

**Promise:** H20, H21. **Found** by a tester (a model), on real processes.

**Trigger:** the VM store was copied to a disk that is mounted at `data_dir`, and the original files remain below the mount point. The rack process later starts before that mount.

**How it showed:** The start succeeds, although the location files name the mount point. A deleted VM is live again, and a durable one is missing. Once the disk is mounted, the process overwrites the current store with that state.

**Cause:** `checkLocations` calls `CheckMounted` only if `data_dir` has no store. `mirror.secureOneFile` then overwrites a log with the same ID, although its generation may be later than the process's.

0.4 also starts with the hidden files, but in this script keeps the current store. The overwrite is a regression.

**Fix:** a start checks the recorded mount point whatever `data_dir` holds, unless that is the same inode. A running process overwrites only a generation that it has read or written, or an earlier one.

**Tests:** `storage/unmounted_disk_exposes_outdated_vm_store`, `TestLaterCopyIsNotOverwritten` and `TestEmptiedOrUnmountedStoreIsNotTakenForNew`.
