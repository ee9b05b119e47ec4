# A bond that has failed over is disconnected after its migration

Found by an independent tester (a model).

- **Promise:** B3, H11, H15.
- **Trigger:** No fault. A bond sends on its backup port. `vm migrate` moves the primary port, the guest sends a frame, and `vm migrate` moves the backup port to the same rack.
- **Got:** Both commands succeed. No ping is answered in either direction, and the primary port stays `superseded` although the guest sends.
- **Cause:** The frame between the commands makes the MAC a floating MAC of the old rack, which supersedes the primary port. `claimPortMAC` (internal/rack/floating.go) requires an active owner, so the new rack drops every frame of the backup port.
- **0e3c786:** The failover itself fails, as in 012c370.

Tests: `test/bugs/lifecycle/migrated_bond_stays_superseded.py`.

**Fix:** a frame of the backup port activates a superseded owner, as its own would. Test: `TestOwnMACFailsOverToPortThatListsIt`.
