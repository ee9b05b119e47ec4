# A gateway with a silently broken session reverts moves and withdraws live hosts

**Promise:** X14 (one reflector's loss of a speaker changes nothing), X11, B3, B4.

**Trigger:** two gateways and two FRR switches. Packets between one reflector and the speakers are dropped; the mesh and the other reflector work. One host moves, and one starts.

**Expected:** the switches keep what the healthy gateway imports.

**Got:** the gateways overwrite each other every second until the hold time ends (90 s by default). The moved host alternates between its new rack (MAC Mobility 1) and its old one (0). The new host alternates between live and withdrawn. Each loses half of its traffic: 929 of 1,854 datagrams in 10 s. With the documented `timers 1 3`, each is wrong once, for 1 s.

**Runs:** 4 of 4. **Control** (no drop): passes, 2 of 2.

**Cause:** `correctFirst` (internal/gateway/import.go:169) takes `SourceSynchronized` as proof that this reflector has every route. `GetSourceState` (internal/rib/inspect.go:79) reports that for a session that has been silent since before the record was written.

**Fix:** contradict another reflector's record only after each speaker of its rack has sent a message later than that record. KEEPALIVEs count.

**Elsewhere (from the code):** `importAttachment` (vteps.go:110-119) likewise restores a per-ES route that was withdrawn at the other gateway (X10). `isLaterLocation` (import.go:211) revives a withdrawn host.

## Status

Found by an independent tester (a model). `test/bugs/connectors/silent_session_reverts_moves.py` shows it. Open.
