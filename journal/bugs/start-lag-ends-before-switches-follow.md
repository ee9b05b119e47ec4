# Two moves are misordered after the reflectors have taken fabric time from a slow switch

Found by random simulation: `dense` seed 72008965.

**Got:** every reflector of a one-site fabric restarts, and the only switch with fabric time has 112 ms of outbound delay. An unmanaged VM's earlier rack replaces its later one for 100 ms.

**Cause:** the reflectors start from a lower bound, 112 ms back, and report that as their lag. They dropped it as soon as they had sampled each other.
The slow switch had no new sample yet, and relayed a date in the earlier time.

**Fix:** a reflector keeps its start lag for two of the longest round trips after it has established its clock.

That passed 30 timing streams, and failed 2 after an unrelated change. The second cause: a switch with a table sampled no recovering reflector, although the restarted switches already used its clock.
It now does so from the first marker that needs routes.

A first guess, that the switch had kept its bounds across a new session, was wrong.

**Cost:** for 900 ms after a reflector's start, an unmanaged move waits out that lag, which is a round trip to its nearest peer.

**Test:** `journal/open/move-misordered-after-start-from-slow-switch.yaml`, under 30 timing streams.
