# A removed authority admits one more switch

**Promise:** S9, S8. docs/security.md: a node reads changed files at its next TLS connection.

**Trigger:** remove an authority from the `ca` file of a reflector. 3 s later, with no status request in between, start a listed switch with a certificate of that authority.

**Expected:** no session.

**Got:** the switch serves, and its new route becomes durable.

**Runs:** 3 of 3. **Control** (a status request after the replacement): 2 of 2 pass.

**Cause:** `enableTLS` (internal/daemon/security.go:24) uses `ReloadInBackground` (internal/sys/pki/credentials.go:106), which returns the settings from before the reload.

**Fix:** complete the reload off the event loop before the handshake continues, or verify the peer again after it.

**Elsewhere (from the code, not run):** the first handshake after a renewal presents the earlier certificate, on dialed connections too.

## Fix

Each handshake, accepted or dialed, now waits for a reload that began after it did. The reload runs off the event loop, and the TLS layer holds the peer's first bytes meanwhile. The admin API had the same mistake
during a concurrent reload. Cost: a goroutine and two `stat` calls per handshake. If the disk hangs for 1 s, the earlier files are used.

Found by an independent tester (a model). `test/bugs/operator/removed_authority_admits_switch.py` shows it.
