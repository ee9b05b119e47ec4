# restart_revives_migrated_inventory_vm

- **Promise:** B3, H12, O13.
- **Trigger:** A VM under a rack's `vms`, as in deployment.md's example, is migrated with `vm migrate`. Then `evpn restart` of the source's rack process.
- **Expected:** The VM stays in its new rack.
- **Got:** The old rack takes the address back, managed or not: up to 100 of 100 samples over 10 s. Both racks list it as `durable`, it becomes a duplicate, and `restart` can fail. A detached VM returns too.
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. The VMs are attached through the API.
- **Cause:** internal/rack/reconfigure.go:45 inserts each configured VM as a new arrival at every start. internal/daemon/vms.go, `detachVM`, saves nothing for a configured VM.
- **Suggested fix:** Save the departure of a configured VM in `ADMIN_SOCKET.vms`, or refuse to migrate and detach it.
- **Same mistake:** A crash of the rack process, and step 2 of the upgrade.

## Fix

Found by an independent tester (a model).

The detach or migration of a configured VM leaves a file, and a start removes that VM before it announces anything. The file goes when the VM is attached again, or has left the configuration.

Tests: `test/bugs/lifecycle/restart_revives_migrated_inventory_vm.py`.
