# After one canceled migration, the source outranks every later move to a rack process of 0e3c786

Found by an independent tester (a model).

- **Promise:** B3, C14, H7, and docs/operations.md: during the upgrade "VMs may move meanwhile, also between upgraded and old rack processes".
- **Trigger:** No fault. A managed VM in an upgraded rack has had a migration canceled, at any earlier time of its stay. It then migrates with `vm prepare` and RARP to a rack process of 0e3c786.
- **Expected:** The source becomes `superseded`, and the address moves once.
- **Got:** The source's port, whose guest has stopped, takes the address back each time. It moves 23 to 26 times in 8 s, and 1 to 58 of 60 pings are lost. That lasts until the source is detached.
- **Runs:** 4 of 4 fail, with the default sequence and with `sequence: 1`. `--control` passes.
- **Cause:** `isClaimRenewed` (565dc86) never ends, and `handleRejection` compares the cancellation's revision with `winner.GetClaimTime()`. An old rack sends no revision, so that is its sequence number: the source's plus 1, which dates the VM's first attach. Each later claim of the old rack therefore looks earlier than the cancellation. By the code, a refused `vm migrate` sets the same mark (a787178).
- **0e3c786:** passes, so this is a regression.

## Fix

A cancellation outranks only a claim that has a time. A number without a revision that is at most 50 ms above the source's was incremented, since no stay is that short, so it wins as in 0e3c786.

Cost: if the canceled target is a rack process of 0e3c786 whose claim arrives after the cancellation, the source is superseded until its guest sends a frame, as in 0e3c786.

Tests: `TestCancellationDoesNotOutrankNextMove`, `test/bugs/guests/canceled_source_outranks_old_rack.py`. It needs `EVPN_RELEASE`, so it belongs in the group `upgrade`.
