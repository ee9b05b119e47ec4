# `vm migrate` of an inactive port takes the address from the running guest, even if refused

- **Promise:** H6, H7.
- **Trigger:** A managed VM runs in rack 1 and is prepared in rack 2. `vm migrate` of the port in rack 2, as in an evacuation of that rack, is refused by rack 3's `segments`.
- **Expected:** The port returns as `inactive`, and traffic stays at the source.
- **Got:** "the VM stays in rack 2", but the port is `durable` and has the address. The idle guest in rack 1 answers 0 of 30 pings.
- **Runs:** 5 of 5 at 0e3c786.
- **Control:** No `vm migrate`. Passes 3 of 3.
- **Cause:** `detachVM` (internal/daemon/vms.go:227) clears `IsInactive` and returns a wall-clock sequence, whatever the state. Both the attach and the rollback use that response.
- **Suggested fix:** Keep `inactive` and the sequence in the response for a port that is not active, or refuse `migrate` for it.
- **Other places:** By reading: a `superseded` port (H11), and `migrate` in examples/hypervisor-agent.sh.

## Fix

Found by an independent tester (a model).

`/v1/vm/migration/begin` refuses a VM that is not active ([interrupted-migrate-loses-vm](interrupted-migrate-loses-vm.md)). The response of a detach with `migration` has `inactive` for one that did not run in its rack.

Tests: `test/bugs/lifecycle/migrate_activates_inactive_port.py`, `TestEveryOperationInEveryVMState`.
