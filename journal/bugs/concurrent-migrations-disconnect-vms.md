# Concurrent `vm migrate` commands disconnect running guests for up to 4 s

- **Promise:** B3, B9, counted from the guest's detach.
- **Trigger:** 60 `vm migrate` commands start together, for 60 different `--interface` VMs, between two racks of one process.
- **Expected:** Each guest is reachable again within 1 s.
- **Got:** The median gap is 2.0 to 2.2 s, and the maximum 3.8 to 4.0 s. Each command exits 0.
- **Runs:** 5 of 5 at 0e3c786.
- **Control:** The same commands in sequence: median 0.10 s, maximum 0.16 s. Passes 3 of 3.
- **Cause:** `detachVM` closes the `evpnN` device under `service.mutex` (internal/daemon/vms.go:240), which takes 40 to 60 ms on the tested kernel. The attach of a detached VM then waits behind the other VMs' detaches. A process completes only about 15 such moves per second.
- **Suggested fix:** Close devices outside the mutex, with one lock per VM or device. Or hand `evpnN` over as a `--tap` device is.
- **Other places:** `vm activate` and the saving of activations wait for the same mutex: see crash_forgets_durable_activation.

## Fix

Found by an independent tester (a model).

Each VM has its own lock, and a migration hands `evpnN` over instead of deleting it. The script's median gap is now 0.1 s and its longest 0.27 s, on 3 cores.

Tests: `test/bugs/lifecycle/concurrent_migrations_disconnect_vms.py`.
