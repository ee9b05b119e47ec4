# A restart of a rack process with 100 `--interface` VMs disconnects them for over 6 s

- **Promise:** H12, O13 ("about 0.3 s"). K61 knows of 428 ms.
- **Trigger:** SIGTERM and an immediate start of a rack process with 100 guests on veth pairs.
- **Expected:** A gap of about 0.3 s; the script allows 1.5 s.
- **Got:** 6.5 to 7.0 s. In a separate measurement the exit alone took 4.3 s, and 4.2 s with SIGKILL; the start took 0.35 s.
- **Runs:** 5 of 5 at 0e3c786.
- **Control:** 2 VMs: 0.20 to 0.25 s. Passes 3 of 3.
- **Cause:** `vmService.close` (internal/daemon/vmfiles.go:145) closes the `evpnN` devices one by one after the loop has stopped. Each close unregisters a network device, which takes 40 to 60 ms on the tested kernel.
- **Suggested fix:** Make `evpnN` persistent, and reopen it at restore. Closing concurrently would help only an orderly exit.
- **Other places:** concurrent_migrations_disconnect_vms has the same cost under a mutex.

## Fix

Found by an independent tester (a model).

`evpnN` is persistent and belongs to the process's user, so neither an exit nor a crash deletes it. A detach does, or the next start if the VM has failed.

Cost: the devices stay on a host whose rack process is never started again.

Tests: `test/bugs/lifecycle/restart_outage_grows_with_vm_count.py`.

The expected failure `test/bugs/lifecycle/rack_restart_loses_frames.py` shows what remains.
