# A rack takes a recovering reflector for none

**Promise:** B3, B7. **Found** by a tester (a model) that compared 0.4 with 0.3 in a crash loop of the reflectors.

**Trigger:** the reflectors restart and recover for 3 s, while VMs are deleted. About 1,000 moves were late in a fabric of 6 switches.

**Cause:** a switch sent the diagnostic "no reflector" until it served, although a recovering reflector takes its routes. The rack's window therefore kept the settings of an outage: 32 slots, a timeout of 8 s and no reset.
Deletions that the switches had dropped held the slots, and new moves waited behind them.

A second defect: `repeatQueue.popDue` dropped a canceled timer without freeing its slot.

**Fix:** such a switch sends the diagnostic of the next rank, which means "standby, with a reflector". The rack's existing rule for the return of its reflectors then resets the window and repeats what is pending. `popDue` frees the slot.

The prototype added a diagnostic code. A rack process of 0.4 would have read that code as an active link, and rack processes are upgraded last. The chosen fix changes no message.
Its price is that a recovering switch now ranks equal to a serving one that reaches only a third of the switches, where it ranked below.

| failed seeds of 8 in `evpn lab sim` | 0.3 | 0.4 | now |
|---|---|---|---|
| `backlog-waits-for-recovery` | 0 (the tester's run) | 8 (the same) | 0 |
| `reflector-crash-loop` | 0 | 8 | 0 |
| `canceled-repeat-keeps-slot` | not run | 8 | 0 |

Of 200 dense seeds from 910000000, 9 missed a deadline in 0.4 and 6 of those now. Neither build failed one of 2,500 seeds of the default, `recovery` and `split` distributions.

The first four crash loops that were written passed in 0.4 too: with 12 or 40 racks and outages of up to 2 s, no rack collects 32 deletions. One with staggered restarts failed 1 seed of 4 in 0.4, and none now.

Later, 250 generated crash loops were simulated: 2 to 4 sites, every kind of disk, outages of 0.1 to 4 s, runs of 0.15 to 7 s, and 4 to 10 faults of links and switches meanwhile. 90 of them mostly had a further absent reflector.
None had a wrong answer or a late withdrawal. Two had late moves, both where every table was lost and a reflector was absent, which joins wait for by design. The withdrawal of 10 s that the tester saw once was not reproduced, also not in 58 of them with 0.4.

**The first version caused a wrong answer.** The rack repeated its changes when the recovery began, and no longer when it ended. In `open/late-reports-of-one-way-link` a deleted VM's record from an old disk then stayed, in 30 of 30 timing streams;
by the code, a switch had accepted the repeated deletion by a table that still lacked the record. The 2,700 seeds above had not shown that. The rack now repeats at both steps. A rack process of 0.4 behind a switch of 0.5 repeats only at the first.

**Tests:** those three scenarios of `internal/lab/sim/testdata`, and `TestCanceledRepeatFreesItsSlot`.
