# A relay whose two hops add up to over 400 ms of round trip is never used

**Promises:** C11, C9. K54 and the documents admit a longer pause at such round trips, but no lasting black hole. `MaxRoundTrip` is 450 ms.

**Trigger:** three sites, with 210 ms of round trip between each pair. The switches of two sites lose their direct tunnels. The third site reaches both. A flow sends 50 frames per second.

**Expected:** the flow resumes through the third site.

**Got:** 0 of 350 frames from 3 s to 10 s after the partition.

**Runs:** 4 of 4. **Control** (150 ms): passes 3 of 3.

**Cause:** `AnswerLifetime` is 400 ms from the ingress's request (internal/edge/paths/score.go:20 and 69). A relayed reply takes two round trips, so it has expired on arrival, and `receivePathReply` discards it (search.go:176).

**Fix:** count a relayed answer's lifetime from its arrival. The relay selects the attachment by its own state, so B2 does not depend on that answer.

**Same mistake, not run:** `ReceiveEchoReply` takes the relayed reply as an echo of the first hop, and ignores it above 450 ms (echo.go:118).

## Fix

Found by an independent tester (a model). `test/bugs/forwarding/distant-relay-never-used.py` shows it.

A relayed answer counts for 400 ms from its arrival, if it has taken at most twice `MaxRoundTrip`. The relay selects the attachment by its own answers, whose lifetime still counts from its request.

**Cost:** a relay that loses its path is used for up to two round trips longer, unless another answers. The script shows the fix.
