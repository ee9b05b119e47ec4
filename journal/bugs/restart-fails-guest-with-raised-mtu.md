# A restart of the rack process disconnects a guest that has raised its MTU

- **Promise:** H12, H19.
- **Trigger:** An attached `--tap` guest sets MTU 1500, which docs/hosts.md (MTU) supports through ICMP. It is still reachable. Stop the rack process with SIGTERM and start it.
- **Expected:** The guest is reachable again after about 0.3 s.
- **Got:** The VM is `failed` with "has MTU 1500, the maximum is 1390", and receives nothing in 10 s. No code retries it.
- **Runs:** 4 of 4.
- **Control:** The MTU stays 1390. Passes 3 of 3.
- **Cause:** `restoreVM` (internal/daemon/vmfiles.go:182) applies the admission check of a new attach, and closes the device.
- **Suggested fix:** Log a warning on restore and keep the device. `hostVM` (vmdevices.go:72) must skip the check too.
- **Other places:** By reading: `vm migrate` and its rollback use the same check; so does a restart after `underlay_mtu` was lowered.

## Fix

Found by an independent tester (a model).

The MTU is checked only when a request opens a device. A restart, a replacement and the return from a migration accept the device as it is, also after `underlay_mtu` was lowered.

Tests: `test/bugs/lifecycle/restart_fails_guest_with_raised_mtu.py`.
