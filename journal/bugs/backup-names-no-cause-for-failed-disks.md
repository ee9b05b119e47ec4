# A backup from the last intact disk is refused without a cause

Found by a tester (a model), after [the vote](../network-calls.md) was added: with failing disks at two of three reflectors, the third waited 20 s and printed an empty reason. Cause: only a disconnected reflector counted as an obstacle.

Fix: the error comes after 4 s, and names the failing disks and `--force`. The refusal stays, because a call may be in those two tables alone. Tests: `operator/backup_names_no_cause_for_failed_disks`, `reflector.TestBackupNamesFailingDisks`.
