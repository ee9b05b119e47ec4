# `config apply` does not change the effective `tombstone_retention`

**Promise:** C34, O17.

**Trigger:** plain use. `config apply` raises `tombstone_retention` from 2s to 1h on every reflector. A managed VM is then deleted.

**Expected:** the tombstone stays for 1 h.

**Got:** the change is applied and the status reports 3600 s, but the tombstone is collected after about 4 s.

**Runs:** 4 of 4. Control (1h from the start): 0 of 3.

**Cause:** `New` copies the value into `replica.ServerConfig` (internal/reflector/reflector.go:110). `Reconfigure` replaces only `r.config` (reconfigure.go:17). Collection reads the copy (internal/replica/server_retention.go:157, 188).

**Fix:** pass the new value to the server, and discard `retention.candidates`.

**Same mistake:** `admitRoutes` (internal/reflector/addresses.go) does read the new value. So after a rise, a route may wait in a stream for longer than tombstones are kept.

## Status

Found by an independent tester (a model). `test/bugs/durability/retention-reload-ignored.py` shows it. Open.
