# A switch's logged location replaces a tombstone, and a deleted address returns

**Found** by random simulation: `dense` seed 970000193. Promise: B3. A regression of the [record log](../switch-record-log.md): 30 of 30 timing streams are wrong, and none at a7c49262.

**How it showed:** a switch logs a move from rack 3 to rack 2, and restarts. Every reflector has lost that move, so the switch takes rack 3 from an old disk, and the unmanaged VM is deleted.
Ten seconds later a reflector withdraws the old record. The switch removes the address, points to rack 2 again 0.1 ms later, and spreads that to the fabric.

**Cause:** `raiseRecords` replaced any older record by its floor, also the tombstone of rack 3. So a floor could add an address, which its design excludes.

**Fix:** a live floor replaces only a live record.

**Cost:** if the only reflector in reach has the timeout of an older location, a restarted switch lacks the address until the heal or the rack's announcement, as in 0.4.
To delete a floor once the switch has taken an older record was rejected by reading: a record can precede the Readiness that lets the floors apply.

**Test:** the case `older tombstone` of `TestRestartedSwitchTakesNoOlderLocation`.
