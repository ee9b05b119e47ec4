# A planned restart of a rack process interrupts the prefixes of its VMs

Found by an independent tester (a model). `test/bugs/lifecycle/planned_restart_withdraws_prefixes.py` shows it.

- **Promise:** `evpn restart` loses no packet.
- **Got:** no route for 0.3 s to 0.5 s with 2,000 VMs.
- **Cause:** the new process gave out slots in the order of the MACs. A prefix had no record from the overwrite of its old slot until the fetch of its new page.

**Fixed.** The store has the slots of each VM, and the new process reserves them before it restores any VM. Slots from a hash of the VM would need no store, but collisions depend on the order too.
