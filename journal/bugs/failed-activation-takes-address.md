# A `vm activate` that fails on a read-only disk takes the address

- **Found by:** an independent tester (a model).
- **Promise:** H11; docs/hosts.md, Restarts: an activation is written before it takes effect.
- **How it shows:** With `ADMIN_SOCKET.vms` read-only, `vm activate` of a `superseded` VM exits 2, but the address moves. The guest in the other rack, if it answers no probe, becomes `superseded` and unreachable. Likewise `vm prepare` reports that the source "does not know of" the destination, yet a `vm pause` then succeeds, and `vm wait` exits 2 for the durable VM.
- **Cause:** `saveActivation` in `internal/daemon/vmfiles.go` saves only an `inactive` VM in advance. `changeVM` in `vms.go` applies the change, and returns the error of the later save without undoing it.
- **Release:** 0e3c786 has it too.

## Fix

Three operations changed the rack before their save: the activation of a `superseded` VM, `prepare`, and its cancellation. Each now writes its result first (`saveInAdvance`), also for a configured VM.
Once the rack has changed, the call succeeds, and a failed save of the final revision is repeated, as after an attach.

The first file of a cancellation has `departure_expired`. Otherwise a crash before the rack has renewed its claim would make the repeated call do nothing.

Cost: one more file write for each of these calls. On a read-only disk a cancellation has no effect, so a pause lasts for its 5 s.

Tests: `TestChangeOfHostedVMIsSavedInAdvance`, `test/bugs/lifecycle/failed_activation_takes_address.py`.
