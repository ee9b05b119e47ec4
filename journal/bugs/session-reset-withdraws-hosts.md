# A reset of one of two sessions withdraws the speaker's hosts

**Promise:** X14, B4.

**Trigger:** FRR with `bgp graceful-restart` peers with two gateways. Its TCP connection to one is reset once. The other session stays up, and FRR withdraws nothing.

**Expected:** nothing changes.

**Got:** when FRR reconnects, the switches lose its host for 1.0 s, and the flow to it loses every datagram meanwhile (188).

**Runs:** 4 of 4. **Control** (no reset): passes, 2 of 2.

**Cause:** the speaker reconnects without the forwarding state flag, so `resumePaths` (internal/interop/rib/restart.go:67) deletes its retained paths. The new session already counts as `SourceSynchronizing`. So `importChange` (internal/interop/gateway/import.go:151) takes each deletion for a withdrawal by the speaker, and writes a tombstone at once.

**Fix:** let `BestPath` distinguish a deletion by the sweep from a withdrawal in an UPDATE. Only the latter proves anything before End-of-RIB.

**Elsewhere (from the code):** `importAttachment` (vteps.go:107) takes Ethernet segment links down in the same way. Without graceful restart, the same order arises if a new connection replaces a live one (rib.go:152), or arrives before the sweep ends.

## Fix

Found by an independent tester (a model). `test/bugs/gateway/session_reset_withdraws_hosts.py` shows it.

`rib.PathChange.ReceivedAt` is zero if the sweep caused the change. Such a change only schedules a correction, which needs the speaker's complete table. The same holds for per-ES routes. A withdrawal
by one VTEP of an Ethernet segment also proves nothing while another VTEP is still repeating its table. `gateway.TestGatewayWithFaultySessionsUndoesNothing` (step `reset`) shows it; see [the rule](silent-session-reverts-moves.md).
Cost: a host that a restarted speaker does not repeat goes 1 s after End-of-RIB.
