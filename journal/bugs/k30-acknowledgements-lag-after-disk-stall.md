# K30: acknowledgements lag for minutes after a long disk stall

Found by the load scenario `one-full-disk`.

## Fix

A reflector forgets the oldest Barriers during a stall, and the switch sent those routes again at 64 per 500 ms. Each acknowledgement of a resent batch now releases twice as many routes of
the batches that a later one has overtaken. A reflector that is merely slow acknowledges in order, and gets nothing more. Test: `TestRoutesThatAReflectorHasForgottenAreResentAsItAcknowledges`.

A tester (a model) saw the same rate while the active reflector's fsync hung: 2,000 VMs took 15.6 s, although two others were healthy. An acknowledgement by a standby feed now
releases further routes to it, overtaken or not. Test: `TestStandbyReflectorTakesOverTheRoutesOfAStalledOne`.

A reflector whose disk has failed for `recovery_timeout` is no replica, as if it were paused. Without that wait (2f624132), one failed commit left an acknowledgement on one disk, which two tests of the simulator refused. Before, nothing was acknowledged while the only other reflector was connected with a full disk, because one disk
seemed to weaken the promise of two. But the documented remedy, to stop that reflector, gave the same single disk. Such a reflector stores no verified time either, so nothing is collected meanwhile.
Tests: `recovery/full_disk_of_peer_blocks_acknowledgement.py`, `TestReflectorWithFailingDiskIsNoReplica`, and `power-loss-after-one-full-disk.yaml`, which lost no acknowledged address under 200 seeds.
