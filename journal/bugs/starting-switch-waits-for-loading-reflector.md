# A restarted switch waits for the load of one of its reflectors

**Found** by a developer (a model), at half of the target on 53 machines. A switch had no table for 15 s, until the empty reflector of its site had loaded 5 million addresses. Its two other reflectors served throughout.

**Cause:** a recovering reflector leaves its switches to the serving ones that hear them, but trusted only the records of sessions that did not lag. The table arrives over those sessions, so all of them lag until the load ends.
A trace on one machine showed 7 of 7 lagging, and 36 of 36 switches awaited. The simulator has no cost, so its sessions never lagged.

**Fix:** an old record is dangerous only if its reflector may have skipped the switch since, which takes `recovery_timeout`. So the record counts while the stream is less than half of that behind, by the byte counts in BFD, on a path without a long round trip.

**Test:** `TestLaggingStreamIsCurrentWithinTwiceItsDelay` covers the bound. The recovery itself was checked on processes, with a reflector that was slowed to a quarter: the switch had its table after 0.78 s instead of 1.61, and before that reflector served.
