# Damage in both files of the VM store reads as a shorter history

A tester (a model) found it. `test/bugs/storage/damaged_vm_store_starts_with_fewer_vms.py` shows it.

- **Showed:** one wrong byte in each file dropped 15 of 19 VMs, and nothing was logged.
- **Cause:** the first invalid frame was taken for the end of the log.
- **Fix:** the log ends only at an end mark, and each frame is taken from whichever file has it. See [the rules for disks](../disk-rules.md).
- **Tests:** the script, and `TestStoreKeepsWhatItHasConfirmed` and `TestDamageInReleasedFilesIsRepairedOrReported`.
