# `config apply` does not change the effective `tombstone_retention`

**Promise:** C34, O17.

**Trigger:** plain use. `config apply` raises `tombstone_retention` from 2s to 1h on every reflector. A managed VM is then deleted.

**Expected:** the tombstone stays for 1 h.

**Got:** the change is applied and the status reports 3600 s, but the tombstone is collected after about 4 s.

**Runs:** 4 of 4. Control (1h from the start): 0 of 3.

**Cause:** `New` copies the value into `replica.ServerConfig` (internal/reflector/reflector.go:110). `Reconfigure` replaces only `r.config` (reconfigure.go:17). Collection reads the copy (internal/replication/replica/server_retention.go:157, 188).

**Fix:** pass the new value to the server, and discard `retention.candidates`.

**Same mistake:** `admitRoutes` (internal/reflector/addresses.go) does read the new value. So after a rise, a route may wait in a stream for longer than tombstones are kept.

## Fix

Found by an independent tester (a model). `Reconfigure` now passes the value to the replica. A candidate for the floor holds the instant at which it was stored,
so the new value also applies to tombstones that are already waiting. Passing it on alone made a lower value look like a loss of history, because the last verification was older than the new retention.
So that check now keeps the retention under which it was made.

The other reloadable keys were traced to each use. None is copied at the start. After a lower `address_timeout` or `segment_hold_down`, one timer that is already running still ends at its old time.

Tests: `test/bugs/recovery/retention-reload-ignored.py`, `TestLoweredRetentionAppliesWithoutALossOfHistory`. No cost.
