# A migrated guest misses multicast for 200 ms

- **Promise:** H18. A regression against 0e3c786.
- **How it showed:** 10 of 20 frames that were sent after the migration did not arrive.
- **Cause:** The first fix of [K23](migrating-guest-gets-broadcast-twice.md) dropped every multicast frame from a link for 200 ms after an arrival, whenever it had been sent.

## Fix

Found by an independent tester (a model); the script was written again from its report.

That filter is removed. A lost broadcast can leave a lasting wrong neighbor entry, which is worse than a repeated one.

Tests: `test/bugs/lifecycle/migrated_guest_misses_multicast.py`, `TestMigratedGuestGetsBroadcastsFromItsArrival`.
