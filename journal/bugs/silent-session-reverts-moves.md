# A gateway with a silently broken session reverts moves and withdraws live hosts

**Promise:** X14 (one reflector's loss of a speaker changes nothing), X11, B3, B4.

**Trigger:** two gateways and two FRR switches. Packets between one reflector and the speakers are dropped; the mesh and the other reflector work. One host moves, and one starts.

**Expected:** the switches keep what the healthy gateway imports.

**Got:** the gateways overwrite each other every second until the hold time ends (90 s by default). The moved host alternates between its new rack (MAC Mobility 1) and its old one (0). The new host alternates between live and withdrawn. Each loses half of its traffic: 929 of 1,854 datagrams in 10 s. With the documented `timers 1 3`, each is wrong once, for 1 s.

**Runs:** 4 of 4. **Control** (no drop): passes, 2 of 2.

**Cause:** `correctFirst` (internal/interop/gateway/import.go:169) takes `SourceSynchronized` as proof that this reflector has every route. `GetSourceState` (internal/interop/rib/inspect.go:79) reports that for a session that has been silent since before the record was written.

**Fix:** contradict another reflector's record only after each speaker of its rack has sent a message later than that record. KEEPALIVEs count.

**Elsewhere (from the code):** `importAttachment` (vteps.go:110-119) likewise restores a per-ES route that was withdrawn at the other gateway (X10). `isLaterLocation` (import.go:211) revives a withdrawn host.

## Fix

Found by an independent tester (a model). `test/bugs/gateway/silent_session_reverts_moves.py` shows it.

The rule: a gateway contradicts another node's record only with knowledge that is newer than that record (`gateway/evidence.go`).

- The RIB notes each speaker's last message, KEEPALIVEs included. The gateway notes when another node changed a record that its paths do not explain.
- Until the speakers concerned have been heard since, their paths can keep a record but not move it, and their lack of a path proves nothing. Attachments follow the same rule.
- Records from before the first `Advance` do not count, so a restarted gateway still withdraws at End-of-RIB. Nor does the tombstone of a VM in one of our racks, which says nothing about a third party.

Rejected on paper:

| option | reason |
|---|---|
| Send a KEEPALIVE, and take TCP's acknowledgement as proof | a proxy, or a retransmission timer that has backed off, acknowledges while the speaker's UPDATEs are still held up |
| Ask by ROUTE-REFRESH | a whole table for each doubt |
| Take the record's sequence number as its time | a managed VM's number is no time |

`gateway.TestGatewayWithFaultySessionsUndoesNothing` is a seeded model of two gateways. One has sessions that stall, close, reset without forwarding state and restart, under moves in both directions and collection. It requires the
right record at every step, fails at 0e3c786, and passed 10,000 seeds. `TestTwoGatewaysConvergeToModel` had speakers that never sent a KEEPALIVE; its final phase now sends them, with the same assertions.

Cost: a correction waits for the speaker's next message, up to 30 s with default timers and 1 s with the documented ones. A speaker with a hold time of 0 sends none, so a correction waits for its next UPDATE.
Changes that a speaker sends take effect at once, as before.

That first version kept one time per address, and a tester broke it in seven ways, one without any fault. Each time a gateway with a partial view wrote a wrong record at once, and the rule then made the right one wait for a KEEPALIVE.
[Doubt now belongs to each path](withdrawal-deletes-host-with-remaining-route.md), and [absence needs 20 s](delayed-session-reverts-move.md). The model had missed them: its hosts never had two paths at once, and its second gateway never wrote first.
