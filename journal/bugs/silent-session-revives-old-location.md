# A gateway with a silently broken session restores a withdrawn location

- **Promise:** X14, B3.
- **Trigger:** speaker 20's messages stop reaching reflector-1. The host moves from VTEP 20 to 21, and VTEP 21 withdraws it 3 s later. Scripted speakers send a KEEPALIVE every 30 s, as with default timers.
- **Expected:** the host is withdrawn.
- **Got:** it returns to rack 920 with the lower MAC Mobility number, for all 10 s observed. With a KEEPALIVE every second, for 0.9 s. A path that graceful restart retains does the same after a reconnection without End-of-RIB (1 run).
- **Runs:** 3 of 3 after the first fixes of the gateway. **Control** (the withdrawal reaches reflector-1): passes, 2 of 2.
- **Released build (0e3c786):** fails too, 2 of 2: the host alternates between rack 920 and withdrawn every second.
- **Cause (from the code):** `since` is zero after the gateway's own write, or once its paths explain the record. `isConfirmed` (internal/interop/gateway/evidence.go) then accepts any path, although speaker 20 has been silent since before the move. reflector-2 must wait for that speaker's next message before it corrects the record.

## Fix

Found by an independent tester (a model) that tried to break those fixes. `test/bugs/gateway/silent_session_revives_old_location.py` shows it.

An outranked path is [doubted](withdrawal-deletes-host-with-remaining-route.md), also after this gateway's own write, and needs a message from its speaker at least 1 s later.
