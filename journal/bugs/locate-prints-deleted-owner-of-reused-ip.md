# In a partition, `locate IP` prints a deleted VM instead of the one that has reused its IP

- **Promise:** O25, and "For an IP it prints the owner with the newest binding" (docs/operations.md).
- **Trigger:** On one side of a partition, a VM is deleted, and a new one is attached with the same `ip`.
- **Expected:** The new VM, and the three nodes of the other side as disagreeing.
- **Got:** The deleted VM as `withdrawn`, and `0 of 6 nodes asked agree`. The current nodes are listed as disagreeing. The exit code, 1, is right.
- **Runs:** 3 of 3. 0e3c786 prints the deleted VM too, but does not list the current nodes.
- **Control:** passes 2 of 2, without the partition.
- **Cause:** `findNewerOwner` (internal/ops/operator/locate_owner.go) compares only bindings. A VM's first IP is in its address record, so it finds none and keeps the source's owner.
- **Proposed fix:** without a binding, compare the newest record of each owner, and prefer a live one.

## Fix

A withdrawn VM owns no IP. If the newest record of the owner is a tombstone, `locate` takes another node's owner whose newest record is live.

Go test: `TestLocateFindsVMThatSourceLacks`.

Found by an independent tester (a model). `test/bugs/operator/locate_prints_deleted_owner_of_reused_ip.py` shows it.
