# `config apply` refuses to move an empty rack to another process

- **Promise:** O18. 0e3c786 does not have this bug.
- **Trigger:** A rack's last VM, an unmanaged one, is detached. The inventory moves the rack.
- **Got:** "migrate or detach its VMs first", until `address_timeout` has passed.
- **Cause:** The fix of `refused-apply-disconnects-guests` took an address on the switch for a VM.

## Fix

Found by an independent tester (a model). If the rack's present process answers, its list of VMs decides. Otherwise, as for a process that has left the inventory, the addresses still do, and the message says to wait for them.

Test: `test/bugs/operator/apply_refuses_move_of_empty_rack.py`.
