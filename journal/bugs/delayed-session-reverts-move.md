# A gateway with delayed sessions reverts a move

- **Promise:** X14, B3.
- **Trigger:** all messages from the speakers to reflector-1 are delayed by 2.5 s, in order. KEEPALIVEs are sent every second. A host moves.
- **Expected:** the host stays in its new rack.
- **Got:** 1 s after the move, switch-1 has the old rack again for 1 s.
- **Runs:** 3 of 3 after the first fixes of the gateway. **Control** (no delay): passes, 2 of 2.
- **Released build (0e3c786):** fails too, 2 of 2, in the same way.
- **Cause (from the code):** `getSessionSince` (internal/interop/gateway/evidence.go) takes a message that arrives after the record as proof. This one was sent before the move.

## Fix

Found by an independent tester (a model) that tried to break those fixes. `test/bugs/gateway/delayed_session_reverts_move.py` shows it.

The lack of a path contradicts another gateway's record only after a message from 20 s later (`maxSpeakerLag`), or on a session that is newer than the record. The writer withdraws its own record at once, so the delay matters only if it fails. BGP messages carry no time, so a lag above 20 s can still revert a move.

The expected failure `test/bugs/gateway/long_session_delay_reverts_move.py` shows what remains.
