# A withdrawal by one of a VTEP's two speakers deletes a host that the other still advertises

- **Promise:** X14, B4.
- **Trigger:** both speakers advertise the host. reflector-1 loses speaker 21. Speaker 20 withdraws the route at both reflectors. Scripted speakers send a KEEPALIVE every 30 s, as with default timers.
- **Expected:** the host stays, since reflector-2 has speaker 21's path.
- **Got:** the host is unknown for all 10 s observed; 24 s in a longer run. It lasts until the speaker's next message, so up to 30 s, or about 1 s with `timers 1 3`.
- **Runs:** 3 of 3 after the first fixes of the gateway. **Control** (no lost session): passes, 2 of 2.
- **Released build (0e3c786):** fails too, 2 of 2: the host alternates between live and withdrawn every second.
- **Cause (from the code):** `getSession` (internal/interop/gateway/vteps.go) reports a missing speaker as `SourceSynchronizing`. `hasEveryRoute` (evidence.go) accepts that state if `a.vtep == sender`, but the sender is a VTEP and not the missing speaker.

## Fix

Found by an independent tester (a model) that tried to break those fixes. `test/bugs/gateway/one_of_two_speakers_withdraws_host.py` shows it.

An UPDATE proves the absence of an address only if the gateway lacks no other speaker of that VTEP.
