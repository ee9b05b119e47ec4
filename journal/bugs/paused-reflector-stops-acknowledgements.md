# A paused reflector stops the acknowledgements of the other

**Promise:** C19 ("one, if it reaches no other"), C29.

**Trigger:** SIGSTOP of one of two reflectors. A VM is then attached.

**Expected:** `durable`, as after SIGKILL (0.1 s).

**Got:** the VM is still `pending` after 20 s, although the running reflector reports `reachable_reflectors` 1. By the code, that lasts until the hold time of 90 s. K30 is about a full disk, whose reflector is reachable.

**Runs:** 4 of 4. Control (SIGKILL): 0 of 3.

**Cause:** internal/reflector/barriers.go:98 requires a replica while `len(r.mesh) > 0`. `r.mesh` includes suspended sessions, which stay open while the peer's kernel acknowledges.

**Fix:** ignore a session that has been suspended for `recovery_timeout`.

**Same mistake:** none found.

## Fix

Found by an independent tester (a model). `test/bugs/recovery/paused-reflector-stops-acknowledgements.py` shows it.

`answerBarriers` required a replica while any session was open. It now ignores a reflector that is skipped, by silence or by exclusion.
Cost: after `recovery_timeout` of a pause, routes are acknowledged from one disk, as after a crash or in a partition.
