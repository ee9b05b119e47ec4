# After a rack restart, any frame activates an inactive port

- **Promise:** H7.
- **Trigger:** A managed VM is prepared on a `--tap` device whose namespace has IPv6. The destination's rack process restarts. The carrier returns, so the kernel sends DAD and MLD. There is no RARP and no `vm activate`.
- **Expected:** The port stays `inactive`, as it did for the same frames before the restart.
- **Got:** It is `durable`, the running source is `superseded`, and 0 of 30 pings are answered.
- **Runs:** 5 of 5 at 0e3c786.
- **Control:** No restart. Passes 3 of 3.
- **Cause:** `admitPortFrame` (internal/rack/activity.go:150) accepts any frame of a restored prepared port, because its activation may not have been saved. The exception never ends.
- **Suggested fix:** Apply it only if the switches have the address in this rack, or save activations before they take effect.
- **Other places:** crash_forgets_durable_activation is the opposite case. A QEMU that waits with `-incoming` should send nothing, and was not tried.

## Fix

Found by an independent tester (a model).

An activation is saved before it takes effect ([crash-forgets-durable-activation](crash-forgets-durable-activation.md)), so only RARP activates a restored port too.

That left a guest inactive whose RARP no process had read, and [was narrowed](destination-crash-leaves-guest-inactive.md) to the frames of an idle interface.

Tests: `test/bugs/lifecycle/restart_lets_inactive_port_send.py`, `TestEveryOperationInEveryVMState`.
