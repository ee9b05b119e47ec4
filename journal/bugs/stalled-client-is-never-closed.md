# A client that reads nothing is not closed after 8 minutes while routes change

**Promise:** X6. Minor: memory stays bounded.

**Trigger:** a client stops reading during its initial table of 300,000 routes, but sends KEEPALIVEs. One route changes every 20 s.

**Expected:** it is closed after 8 minutes without progress.

**Got:** its session is still established after 561 s.

**Runs:** 2 of 2. **Control** (no route changes): closed after 481 s, 1 of 1. The script takes 9.5 minutes, because the timeout has no setting.

**Cause:** `applyAction` (internal/interop/rib/feed.go:197) sets `progressAt` whenever it queues output, even if the client has read none. Bulk stops at a backlog of 256 KiB, but changes are queued up to 512 KiB and per-ES routes up to 768 KiB. At this rate, by calculation, the timer starts only after several hours.

**Fix:** count the bytes that have left the backlog (queued bytes minus backlog), and set `progressAt` only when that rises or the backlog is empty.

**Elsewhere:** none found.

## Fix

Found by an independent tester (a model). `test/bugs/gateway/stalled_client_is_never_closed.py` shows it.

Progress is output that has left the backlog, not output that was queued. `rib.TestQueuedChangesAreNoProgress` shows it. Its first version passed without the fix, because the harness
reports a full window for any paused client.
