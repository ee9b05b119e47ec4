# A reboot revives a deleted VM whose IP another guest has

Found by an independent tester (a model). `test/bugs/lifecycle/reboot_revives_deleted_owner_of_reused_ip.py` shows it.

- **Promise:** H13, H17.
- **Trigger:** a managed VM of the inventory is deleted, a guest in rack 2 gets its IP, and rack 1's machine reboots.
- **Got:** both MACs have the IP. In each of two runs, 1 of 100 ARP resolutions gave the deleted VM's MAC, and the datagram was lost. docs/hosts.md states that a detached VM returns.
- **Runs:** 2 of 2 fail. `--control` passes.
- **Cause, from the code:** `restoreRebootStays` (internal/daemon/vmreboot.go) starts the VM, and `handleRejection` (internal/rack/versions.go) outranks the explicit withdrawal of its own rack.
- **Earlier builds, 1 run each:** 9e7446b passes, so this is a regression. 0e3c786 fails.

**Fixed** by undoing [the change that caused it](redeployment-omits-inventory-vm.md#a-failed-attempt). Test: the script.
