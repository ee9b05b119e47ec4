# K79: an excused withdrawal was shown as 0.00 ms

- **Found by:** an independent tester (a model), with a `link_down` while the reflectors had 1,200 ms of delay.
- **Cause:** every switch but the link's own was excused, so that one was the "last". The fault's row had no column for excused delays.

## Fix

A failure whose only unexcused switch is the link's own gives no ordinary sample, and a fault has `excused_withdrawal_ms`. `check.TestExcusedWithdrawalGivesNoOrdinarySample` shows it.
Dropping the sample beside any excused switch failed `TestExcusedSamplesAreReportedBesideEachFigure`, which rightly keeps the figure of the other switches.
