# Frames for a moved VM are not redirected under an inherited high sequence

Found by an independent tester (a model). `test/bugs/lifecycle/reused_high_sequence_stops_redirection.py` shows it.

- **Promise:** B5; docs/protocol.md: an egress redirects a frame if its record is newer.
- **Trigger:** an unmanaged guest has the MAC of a deleted VM with the sequence 2^62. It moves while the sender's switch has no reflector.
- **Expected:** the old rack's switch redirects the frames.
- **Got:** no datagram arrives in 8 s.
- **Runs:** 2 of 2 fail. `--control`, with the sequence 5, passes.
- **Cause, from the code:** such a move now raises only the revision, but `updateDestination` (internal/edge/forwarding/unicast.go) compares only the sequence.
- **Earlier builds, 1 run each:** 0e3c786 and 9e7446b pass, so this is a regression of [that fix](reused-high-sequence-misorders-moves.md).

**Fixed** by undoing [the change that caused it](reused-high-sequence-misorders-moves.md). Test: the script.
