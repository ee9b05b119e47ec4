# Idle BGP connections use the descriptors that the store needs

**Promise:** S15: the limit on connections without an OPEN. That limit (4,096) is never reached here, so the match is indirect.

**Trigger:** a running reflector gets a hard limit of 1,024 descriptors, then 1,100 idle connections from the address of a listed switch. The rendered unit sets `LimitNOFILE=65536`, so it should not be affected.

**Expected:** the oldest connections are closed, and a new VM becomes durable.

**Got:** "store failed ... too many open files", "acknowledgements are suspended". The VM is still `pending` after 6 s.

**Runs:** 3 of 3. **Control** (500 connections): 2 of 2 pass.

**Cause:** `evictOldestHandshake` (internal/reflector/admission.go:37) uses a constant that ignores RLIMIT_NOFILE.

**Fix:** derive the limit from RLIMIT_NOFILE with a reserve for the store, and close the oldest handshakes on EMFILE.

**Elsewhere (from the code, not run):** the limits of 4,096 speakers and of 512 connections per admin listener.

## Fix

At each new connection the reflector reads its limit of open files, and closes the oldest handshake if its connections of all kinds exceed 3/4 of it. Each admin listener takes at most 1/16.
Cost: one system call per connection; with a limit of 1,024, a reflector has at most 768 peers.

Found by an independent tester (a model). `test/bugs/operator/idle_connections_stop_acknowledgements.py` shows it.
