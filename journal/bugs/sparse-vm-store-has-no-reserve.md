# A sparse copy of the VM store has no reserve

A tester (a model) found it. `test/bugs/storage/sparse_vm_store_has_no_reserve.py` shows it.

- **Showed:** on a full disk 3 or 4 of 40 detaches failed.
- **Cause:** only the bytes beyond a file's size were allocated.
- **Fix:** a file with fewer blocks than its size is allocated from its start. See [the rules for disks](../disk-rules.md).
- **Tests:** the script.
