# One gateway's loss of a speaker deletes a dual-homed host until the next KEEPALIVE

- **Promise:** X14, B4.
- **Trigger:** VTEPs 20 and 21 advertise a host with equal MAC Mobility numbers. reflector-1 loses its session to 21. VTEP 20 withdraws its route, and reflector-1 gets that 20 ms before reflector-2. Scripted speakers send a KEEPALIVE every 30 s, as with default timers.
- **Expected:** the host is in rack 921, since reflector-2 has that route.
- **Got:** the host is unknown for all 10 s observed; 28 s in a longer run. It lasts until the speaker's next message, so up to 30 s, or about 1 s with `timers 1 3`.
- **Runs:** 3 of 3 after the first fixes of the gateway. **Control** (no lost session): passes, 2 of 2.
- **Released build (0e3c786):** the host is unknown for 1 s, which the script accepts (2 of 2). The duration is a regression.
- **Cause (from the code):** `hasEveryRoute` (internal/interop/gateway/evidence.go) considers only the VTEPs of the old rack, so reflector-1 writes a tombstone. At reflector-2, `isConfirmed` then rejects the live path to 921, because it is older than the tombstone.

## Fix

Found by an independent tester (a model) that tried to break those fixes. `test/bugs/gateway/lost_speaker_deletes_host_until_keepalive.py` shows it.

The tombstone of one rack casts no doubt on a path to another ([doubt per path](withdrawal-deletes-host-with-remaining-route.md)). The host is unknown for 1 s, as at 0e3c786.
