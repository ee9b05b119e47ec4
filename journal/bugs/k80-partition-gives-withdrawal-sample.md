# K80: the end of a switch's partition gave a withdrawal sample of seconds

- **Found by:** an independent tester (a model), on the live page.
- **Cause:** a cut-off switch marks its links standby, and the others got that record after the heal. Its age was the partition's duration, although they had stopped using the switch at once.

## Fix

A record gives a sample only if its switch is reachable, and the receiver has a feed. `sim.TestPartitionOfSwitchGivesNoWithdrawalSample` shows it.
