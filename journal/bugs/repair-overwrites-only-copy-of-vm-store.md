# Replacing a lost `vms-2.log` overwrites the only copy

A tester (a model) found it. `test/bugs/storage/repair_overwrites_only_copy_of_vm_store.py` shows it.

- **Showed:** a kill during the repair left 0 of 300 VMs, and no error.
- **Cause:** the snapshot overwrote the file that was remembered as incomplete, and a torn first file beside an unused second one read as a new store.
- **Fix:** a repair reads both files, and makes one of them whole and durable first. A new store has a creation mark. See [the rules for disks](../disk-rules.md).
- **Tests:** the script, and `TestStoreKeepsWhatItHasConfirmed`.
