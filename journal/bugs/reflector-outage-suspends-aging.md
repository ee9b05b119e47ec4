# After an outage of the reflectors with intact disks, one dead switch stops aging in every rack

Found by an independent tester (a model).

**Promise:** C33. Its limits need an absent reflector, or reflectors that "have all lost their tables" (docs/protocol.md, Aging; K19). Neither applies.

**Trigger:** every reflector is down for longer than `tombstone_retention`, and returns with its intact disk. One switch, of an unrelated rack, stays dead. Then an unmanaged VM from before the outage is deleted.

**Expected:** the address times out within 1.25 × `address_timeout` + 2 s, here 4.5 s.

**Got:** it is live after 22.5 s. By the code that lasts until each reflector has run for an hour, for every address that was learned before the outage.

**Runs:** 3 of 3 exit 1. The control has the same restart and dead switch with a shorter outage, and exits 0 (2 of 2).

**Cause:** `advanceVerification` (internal/replication/replica/server_retention.go) clears `isContinuous` if the stored `verifiedAt` is older than the retention. `getHistoryLostAt` (internal/reflector/recovery.go) reports that as a lost history,
and `hasLatestNumber` (internal/edge/learning/aging.go) then permits no timeout of an earlier claim. `postponeSweep` already exempts a disk that has outlasted an outage; aging does not.

**Same mistake:** by the code, one reflector that is absent for the retention also stops `verifiedAt`, so a restart of the others has the same effect after its return. Not run.

**0e3c786:** has it (1 run).

## Fix

A switch ignores the lost history of a reflector that is verified beyond the floor, up to a time before that loss (`HasOutlastedOutage`). An older disk is behind the floor of any running switch, and still holds the timeouts.

Not repaired: collection still waits for the dead switch, for at most an hour.

Tests: `test/bugs/recovery/reflector_outage_suspends_aging.py`, `TestAddressTimesOutAfterAnOutageThatHasLostNoDisk`.
