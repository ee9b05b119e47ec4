# A cancellation overrides a move that follows within 50 ms

Found by an independent tester (a model).

- **Promise:** B3, C14, C16. The documented limits of C14 are for unmanaged VMs, and `journal/rack-revisions.md` says that an attach with a higher `sequence` has none.
- **Trigger:** No fault, one clock. The orchestrator cancels the migration of a managed VM (sequence 1), and 10 ms later attaches it in a third rack under sequence 3. It then detaches the source's port.
- **Expected:** The address is in rack 3, and the source is `superseded`, so its detach withdraws nothing.
- **Got:** The source adopts sequence 3 and takes the address back, and rack 3 is `superseded`. The source's detach withdraws the address, and 0 of 10 pings are answered. By the code, that lasts until the guest sends a frame. With `ip` and a running guest, the destination's probe repairs it.
- **Runs:** 3 of 3 fail. `--control`, with 200 ms between the calls, passes.
- **Cause:** `renewRevision` (b2eb7aa) dates the cancellation `maxSequenceSkew` ahead. `handleRejection` then takes any claim of the next 50 ms for the canceled target's, whatever its rack and sequence number.
- **0e3c786:** passes, so this is a regression.

## Fix

The margin applies only to the number that `vm prepare` and `vm migrate` give the target, the source's plus 1, and only until the source has taken it. Any other claim is compared with the time of the cancellation itself.
A verdict does not name the winner's rack, so the number is all that identifies the target. [rack-revisions.md](../rack-revisions.md#limits) has what remains.

Tests: `TestCancellationDoesNotOutrankNextMove`, `test/bugs/lifecycle/cancellation_overrides_next_move.py`.
