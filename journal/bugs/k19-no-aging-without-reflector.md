# K19: no aging while a reflector is absent

Promise: C33, which documents this limit; the requirements set no aging deadline.

Trigger: reflector-2 stops, switch-1 restarts, and an unmanaged VM is detached, with `address_timeout: 2s`.

Expected: no address 15 s later if switch-1 serves, or no answer; convergence within 15 s.

Got: rack 1 until reflector-2 returns.

Runs: 2 of 2 exit 1. The control keeps reflector-2 running: 1 of 1 exits 0.

cause not traced; see the row in KNOWN_BUGS.md.

## Status

Found by an independent tester (a model). `test/bugs/recovery/k19_no_aging_without_reflector.py` shows it. Open.

The hold is deliberate. One stay can have several numbers, a timeout withdraws only the one that its switch knows, and the absent reflector may have a higher one.
K14, a deleted address that returns for an instant behind a lagging mesh, has the same cause. Two attempts failed:

| attempt | `timeout-after-abandoned-claim.yaml`, 20 timing streams | 300 `dense` seeds |
|---|---|---|
| none | 0 wrong | 0 wrong |
| no hold | `stale_overrides` in 14 | not run |
| no hold, and the tombstone is numbered 5 ms and the drift below the start of the rack's silence | 0 wrong | `lost_addresses` in 4; three saved scenarios fail too |

The second attempt's failures were not traced. By design its number can pass a later stay that the switch has not heard of: after a forward step of fabric time, or for a guest, whose silence starts only at the first unanswered probe.
A late removal of a deleted address is the lesser harm, so the hold stays, and K14 stays open.
