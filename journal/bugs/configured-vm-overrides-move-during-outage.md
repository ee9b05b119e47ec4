# A configured VM that has moved while its rack process was down takes its address back

Found by an independent tester (a model).

- **Promise:** B3 ("even after restarts"), H12, and docs/hosts.md (Restarts): "One that has moved meanwhile becomes `superseded`".
- **Trigger:** A rack process with VMs in `vms` is killed. The VMs are attached in another rack, and become `durable`. The first process starts again.
- **Expected:** Its VMs become `superseded`, as they do if the API has attached them.
- **Got:** The managed and the unmanaged VM take their addresses back. The locations still alternate after 8 s, and no VM is superseded. If the new rack's process has restarted too, the newer stays become `superseded`, and the old rack keeps the addresses (1 run).
- **Runs:** 3 of 3 fail. `--control`, which attaches the VMs through the API, passes.
- **Cause:** `initializeRack` (internal/rack/reconfigure.go) inserts each configured VM as a new stay, dated by the start of the process. Only a detach leaves a file, and a process that is down cannot take one.
- **0e3c786:** fails too.

## Fix

A restart continues each stay. The process saves the versions of all configured VMs in one file, and the next start restores those whose settings are unchanged.
A file per VM would take 75,000 writes at the first start of a reference rack process. The first start after an upgrade or a reboot has no file, and begins new stays.

Tests: `test/bugs/lifecycle/configured_vm_overrides_move_during_outage.py`, `TestRestartContinuesTheStaysOfConfiguredVMs`.

Cost: an outage beyond `address_timeout` changes the revision of each managed VM, which then gets a file. With 20,000 VMs, the process settles in 2.5 s instead of 1.3 s.
