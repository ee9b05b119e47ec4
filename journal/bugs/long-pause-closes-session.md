# A pause of 90 s closes a session

**Promise:** C38. docs/protocol.md (Suspended sessions): "a session outlasts a paused process".

**Trigger:** SIGSTOP of a switch for 95 s. A paused reflector does the same (seen once).

**Expected:** the session is suspended, and resumes.

**Got:** the reflector closes it with "hold timer expired". The fabric settles after SIGCONT, so the cost is one new session.

**Runs:** 3 of 3. Control (20 s): 0 of 1.

**Cause:** `RunTimers` (internal/link/peering/peering.go) runs the BGP hold timer of 90 s during a suspension too.

**Fix:** restart the hold timer whenever `testTransport` succeeds, and after a stall of the process itself.

## Fix

Found by an independent tester (a model). `test/bugs/recovery/long-pause-closes-session.py` shows it.

The hold timer restarts while a session is suspended, and after a stall of the process itself. The test of the transport every 2 s still closes a session whose path is broken.
