# A commit of over 10 s is not reported to switches and reflectors

Found by an independent tester (a model), from the code. It breaks C23: only the admin API reported `disk_failing`, so switches kept that feed active, and reflectors kept asking it first.

## Fix

Status follows `Writer.IsFailing`, which includes the commit in progress. Test: `TestStalledCommitIsReportedToSwitches`.
