# K69: the checker accepted six kinds of history that no excuse covers

- **Found by:** an independent audit (a model) of the commits from 83e89df to 0e3c786, with constructed histories.
- **Cause:** each rule was widened for one false alarm, by more than that alarm needed.

## Fix

| history | was | is |
|---|---|---|
| a switch restarts twice, and serves without its own rack's address | only the first answer was judged | every answer is, until a process has held the address |
| a live address is removed long after its timeout, under CPU starvation or scaled timers | any removal was a delayed timeout | it needs a withdrawal that a switch sent and that this process has not applied |
| an old disk's address is dropped, and the only tombstone is on a paused reflector | any reflector's tombstone disqualified the disk | only that of a reflector which it may have reached since its start |
| a cut-off switch sends on its own blackholed link | its own next hops decided whether another path existed | the injected faults decide |
| a recovery takes 10 s beside 1 ms of loss on an unrelated switch | any heavy impairment extended it | only one of a running source, which begins within the time that is left |
| an isolated withdrawal appears after the heal | any reflector that might have received it explained it | not one that lost its disk before it reached another |

`check.TestHistoryOutsideEveryExcuseIsAViolation` has the audit's histories and their controls. Two older cases had fixed the errors as expected behavior:

- "switch that lacks an address serves again after another restart": its clean history served 3 s after the heal. That history is now expected to fail. The case has a heal just before the answer instead.
- "timeout arrives late after the CPU starvation has ended" had no withdrawal. Both of its histories now have one.

Not taken: the audit also proposed to require that the peer's tombstone was certainly committed. A tombstone that may have been stored can rightly remove the address, so that would raise false alarms. A peer that lost
the write shows the live address again after its restart, which the rule already sees.

An independent review (a model) found no rule wider than at 0e3c786 in 2,500 seeds under both checkers. It found two new false alarms, both repaired and now tests: a tombstone can travel through a switch over time,
and a recovery's 5 s start again after a pause. It also showed that one withdrawal from two switches counted twice. Still accepted: under scaled timers or starvation, a restarted node may apply a withdrawal again, since a lagging peer can resend it.
