# Two repairs of the checker were too wide

Found by an independent review (a model).

| commit | error | fix | test |
|---|---|---|---|
| 12790cf | any kill, pause or partition extended the time in which an impairment excuses a recovery | only one that interrupts a source's control path does | `TestDataPartitionDoesNotExtendARecoveryExcuse` |
| 6c63ed8 | beside an excused switch, `withdrawal_ms` omitted a slow withdrawal by the link's own switch | one past the deadline is always a sample | `TestSlowWithdrawalOfTheLinkOwnerIsASampleBesideAnExcusedOne` |

Open: after a restart, `restartSettleTime` allows 10 s for convergence, as it did at 83e89df. The promise is 5 s.
