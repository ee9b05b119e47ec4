# K30: acknowledgements lag for minutes after a long disk stall

Found by the load scenario `one-full-disk`.

## Fix

A reflector forgets the oldest Barriers during a stall, and the switch sent those routes again at 64 per 500 ms. Each acknowledgement of a resent batch now releases twice as many routes of
the batches that a later one has overtaken. A reflector that is merely slow acknowledges in order, and gets nothing more. Test: `TestRoutesThatAReflectorHasForgottenAreResentAsItAcknowledges`.

A tester (a model) saw the same rate while the active reflector's fsync hung: 2,000 VMs took 15.6 s, although two others were healthy. An acknowledgement by a standby feed now
releases further routes to it, overtaken or not. Test: `TestStandbyReflectorTakesOverTheRoutesOfAStalledOne`.

Not changed: while the only other reflector is connected and its disk is full, nothing is acknowledged. One disk would weaken the promise of two. Stopping that reflector ends the wait.

The expected failure `test/bugs/known/full_disk_of_peer_blocks_acknowledgement.py` shows what remains.
