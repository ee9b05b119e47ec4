# Unicast to dead racks starves the path search of a live rack

**Promises:** C9, C11.

**Trigger:** both switches of 250 racks, the size of one site, are killed. Their addresses stay, and one VM goes on sending 40 frames per second to each rack. Another tenant's flow from the same rack then needs a relay, because its tunnels are cut.

**Expected:** that flow pauses for under 500 ms.

**Got:** its longest pause is 3.4 to 4.7 s, and 30 to 39 of 150 frames arrive. In one run each, 4 frames per second and rack gave gaps of 0.8 s, and 120 gave 0 of 80 frames.

**Runs:** 4 of 4. **Control** (no traffic to the dead racks): passes 3 of 3.

**Cause:** internal/edge/paths/search.go:60. The 128 requests of an interval go to the first frames that ask. A dead rack costs up to 11 requests every 100 ms without end, so about 24 such racks can spend the budget. A working relay's answer expires after 400 ms, and its renewal needs the same budget.

**Fix:** back off a failed search exponentially. Reserve budget for first searches, and exempt the renewal of a working relay.

**Related:** broadcasts-starve-unicast-path-search, failed-racks-fill-hold-queue.

## Fix

Found by an independent tester (a model). `test/bugs/forwarding/unicast-to-failed-racks-starves-path-search.py` shows it.

A round that exceeds the budget now waits, instead of depending on which frame comes first in the next interval (internal/edge/paths/budget.go). The waiting rounds are served in turn by class:
tenant segment, broadcast or unicast, whether a reflector hears the rack, and whether its search has failed since its last path. Broadcasts and failed searches together get at most half of the budget.

**Cost:** after 500 ms without a path, a rack among hundreds of dead ones of the same tenant segment is searched only every few seconds. A repaired tunnel is still found at once, by its echo.
The script and `TestSearchesOfOtherRacksDoNotStarveOne` show the fix.
