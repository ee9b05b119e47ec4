# One switch without TCP stops every recovery in the fabric

**Promise:** C30, C31, C13, B3.

**Trigger:** a packet filter drops one switch's TCP to the reflectors' port, and passes its UDP. Then a reflector restarts.

**Expected:** a bounded wait. A restarted switch serves within 10 s.

**Got:** the reflector never serves (`source_awaited`), nor does any switch that restarts afterwards. After the second reflector's restart, no VM becomes durable and no join completes. Each wait was observed for 12 s. K47 lists only waits that end by themselves.

**Runs:** 3 of 3. Control (UDP is dropped too): 0 of 2.

**Cause:** any reply to a contact probe resets the silence (`Contact.Receive`, internal/link/peering/contact.go:92), and rounds wait without a bound for a source that is not silent (internal/replication/readiness/round.go:115, 144). Every round includes the switches of every reflector.

**Fix:** add a second, longer timeout after which a source that replies but completes no session is skipped.

**Same mistake:** a reflector without TCP, and a path MTU black hole; not run. The switch's own wait, `probeFeed` in internal/edge/feeds/feed.go.

## Fix

Found by an independent tester (a model). `test/bugs/recovery/tcp-blocked-switch-blocks-recovery.py` shows it.

**Rule.** A wait ended only at a flush or at silence, and a peer can avoid both. [waits.md](../waits.md) lists every wait and what ends it now.

**Change.** `peering/exclusion.go` measures the time for which a peer in reach has delivered nothing, across its sessions. After 2 skip timeouts on a path with
prompt probes, or 10 on any path, the peer is excluded: it counts as skipped until it is flushed. A new session does not end that, because
a session that closes at each large segment would otherwise suspend Readiness ten times a second. Reflectors and switches use the same timer.

**Rejected.** One bound for all paths: 6.5 s would skip the only copy behind a few seconds of heavy loss or delay, and 32.5 s misses the 10 s of a restarted switch.
The plain probes cannot tell a slow path from a prompt one, so a peer that replies without a session also gets numbered ones.

**Cost.** A source that delivers nothing for the bound is skipped although a path exists. One more probe per interval and such peer.
A peer of 0e3c786 does not answer numbered probes, and so gets the longer bound. No format or version changes.

**Tests.** The script, `test/bugs/recovery/half-reachable-peers-block-recovery.py` (a reflector without TCP, and a path MTU black hole), `TestPeerThatDeliversNothingIsExcluded`, `TestLongTransferIsNotExcluded`, `TestSessionsOfAnExcludedSourceDelayNoRound`.
