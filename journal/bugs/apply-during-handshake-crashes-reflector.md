# A reflector crashes if `config apply` removes a peer during its OPEN exchange

- **Found by:** an independent tester (a model), at 0e3c786. `test/bugs/gateway/apply_during_handshake_crashes_reflector.py` shows it.
- **Showed:** The reflector panicked when the removed switch completed its handshake. A speaker that was removed from `allow` at that point got a session (S5, O17).
- **Cause:** `Reconfigure` checked only established sessions, but admission is decided at the OPEN. `HandleEstablished` then found no member.

## Fix

`Reconfigure` checks every connection whose OPEN has arrived. The script shows it. No cost.
