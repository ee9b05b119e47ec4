# A rack process without VMs cannot be renamed

- **Promise:** O13, O20. 0e3c786 does not have this bug.
- **Trigger:** An unmanaged VM, or one that the inventory listed, has left. The inventory renames the process.
- **Got:** `config apply` and `config diff` exit 2 with "migrate or detach them first".
- **Cause:** The fix of `restart-with-new-admin-path-drops-vms` counted every file in `ADMIN_SOCKET.vms`, which also has files of departed VMs.

## Fix

Found by an independent tester (a model). Only a file that the next start needs refuses the change: an attached VM, an unanswered deletion, an unfinished migration, or a departed VM that the new file still lists.
Each has its own message. Without the other files, the address of a deleted unmanaged VM can stay for one more `address_timeout`.

Tests: `test/bugs/operator/rename_refused_for_detached_vm.py`, `TestAnotherAdminIsRefusedOnlyForFilesThatTheNextStartNeeds`.
