# A rack restart activates an inactive port

**Promise:** H7, H12.

**Trigger:** a migration is prepared to a `tap` device with IPv6 enabled, which is the Linux default. The destination's rack process restarts (SIGTERM). Nobody sends RARP or calls `vm activate`.

**Expected:** the port stays `inactive`, and traffic stays at the source.

**Got:** within 30 ms a remote switch points to the destination, which becomes `durable`. The source, where the VM runs, is `superseded`, for as long as its guest is silent (8 s watched).

**Runs:** 4 of 4. Control (no restart): 3 of 3 pass.

**Cause:** `admitPortFrame` (internal/rack/activity.go:150) lets any frame activate a restored port, in case its activation was not saved. The restart itself restores the device's carrier, on which Linux sends IPv6 frames. `isRestored` never ends for an inactive port.

**Fix:** save an activation by RARP before it takes effect, or activate a restored port only if the table has the address in this rack.

**Same mistake:** none found.

## Fix

Found by an independent tester (a model).

The same cause and fix as [restart-lets-inactive-port-send](restart-lets-inactive-port-send.md).

Tests: `test/bugs/lifecycle/restart-activates-inactive-port.py`.
