# A restored VM loses its address permanently to its older stay

Found by an independent tester (a model). It affects only VMs without a device.

- **Promise:** B3, B4, C16.
- **Trigger:** The process of rack 1 is paused, and its VMs are attached in rack 2, where they become `durable`. The process of rack 2 restarts, and they are `durable` again. Rack 1 resumes, and 3 s later its VMs are detached with `--migration`.
- **Expected:** The VMs are `durable` in rack 2, at the latest after the detach.
- **Got:** The managed and the unmanaged VM stay `superseded` in rack 2, the only rack that has them. The switches send to rack 1 until the addresses time out.
- **Runs:** 3 of 3 fail. `--control`, without the restart, passes.
- **Second trigger:** `vm prepare`, `vm activate` at the destination, a restart of the destination's process, and `vm detach --migration` at the source (1 run).
- **Cause:** An emulated VM that its process has not restored adopts a higher sequence number and takes the address back, which is the documented duplicate. Since 78f5f3b, `isStayRestored` makes the newer stay yield to that claim, however long ago its process restarted. It has no guest whose frame would activate it. So the older stay wins, and the detach no longer ends the duplicate. The [documented cost](rack-restart-in-partition-revives-moved-vm.md) covers only a mistaken later attach.
- **0e3c786:** passes, as does the parent of 78f5f3b, so this is a regression.

## Fix

A restart must not change how a VM meets a duplicate. Once a switch has accepted it, a restored VM yields only to a higher number or, if it is unmanaged, to a claim from before its process started.
Any other claim is a duplicate, with which it competes as before. To supersede every emulated VM would end the documented report of duplicates.

Tests: `test/bugs/lifecycle/restored_vm_yields_to_older_stay.py`, `TestRestoredManagedVMCompetesWithADuplicate`, `TestRestoredUnmanagedVMCompetesWithADuplicate`.
