# Review of the lab's changes for speed

A tester (a model) that wrote none of the changes read their diffs, and ran mutants against the tests and on real processes.
"Before" is a build that precedes all of them. Two changes are weaker than what they replaced.

| change | verdict |
|---|---|
| 4ff1f0ae, the sender delays every stream | right for data, but **weaker for a switch's crash** ([below](#the-emulated-delay)) |
| its test of the emulator | as strict for data and datagrams, and it newly requires delivery inside `HandleStream`. Neither version has a close |
| its change of `TestMovesPrecedeTheFill` | right. The next line reads every switch, so the wait must cover every fill. The deadline is the same, and now applies to all |
| edd2094b, the stages of a move | right, by reading. It replaces `c.entries` after the last check of that VM, and no violation reads the stages. As before, a reflector that was down at the move and returns later puts the whole rest of that move into `last_reflector` |
| 578da397, steered final broadcasts | finds a wrong election, but **weaker for an unstable forwarder** ([below](#final-broadcasts)) |
| cd58246d, `TestMarksOmitNoEagerChange` | as strict, given that filters now outlive a session. It fails if `CloseSession` keeps subscriptions, and if `Remove` keeps filters |
| cd58246d, `TestMovesPrecedeTheFill` | as strict: 25 times 40 is the former rate |
| cd58246d, the new tests | two rules have [no test](#rules-without-a-test) |
| 816fdc3a, `TestIPIndexEqualsAScanAtEverySize` | as strict in effect. It compares every 1,499th step instead of every 499th, of 2.7 times as many. It fails if the filter misses a changed IP and if the scan stops at the first owner, and does not end if the index misses a changed IP |

## The emulated delay

The kernel closes the connections of a killed process, so no sender delays that close. The reflector used to, and now delivers it at once.

| a switch is killed, at `site_rtt: 150ms`; two runs of two kills each | before | after |
|---|---|---|
| the remote reflector closes the session, after the local one | 73 to 76 ms | 0 to 1 ms |
| the largest `withdrawal_ms` | 151, 152 | 77, 79 |
| the largest `outage_ms` | 163, 165 | 165, 165 |

So a crash's `withdrawal_ms` has improved by one delay between sites without a change of the product, and `late_withdrawals` has that much more room.
[The script](bugs/lab-delivers-crash-without-delay.md) shows it. By reading, the bytes that wait for their delay now also die with the switch, so no route arrives after its sender's crash.
A reflector's streams have always had both defects.

**Repair:** let the receiver delay each `closeEvent` by the delay between the sites, and the sender transmit a close directly behind its last data. A close carries no input, so the driver's bound holds.
In the simulator, a kill can also deliver the waiting bytes when they are due.

## Final broadcasts

Real processes: 8 switches, 16 racks, 12 tenant segments, no fault. Both checkers read the same histories.

| build | `final_mismatches` before | after |
|---|---|---|
| unchanged | 0 | 0 |
| `Rack.Elect` prefers the lowest weight | 16 | 16 |
| in every other 50 ms, `routeBroadcast` names a healthy sibling of the winner; four runs | 16 in each | **0 in each** |

One copy from the winner excuses any number from siblings, in every rack at once, without evidence of a delay. So steering that fires on healthy paths passes on real processes,
and only they have real timers and sockets. The simulator keeps the former rule.

**Repair:** excuse a copy only with evidence. A switch can log a broadcast that it steers together with the age of the unanswered request, which must exceed the round trip + 25 ms.
At the least, count each accepted copy under `exempted`, so that the verdict shows it, and let a test of an idle fabric bound that count.

`finalCopyBudget` leaves one flow to a tenant segment of over 512 racks. That still checks the election of each rack, from one ingress. The table of probe flows in `docs/lab.md` does not name the budget.

## Rules without a test

Each mutant passes `internal/replication/replica`, and those tests of `internal/lab/sim`, `internal/reflector` and `internal/edge` that match `Returning|Demand|Lookup|Fill|Partial|Filter|Key`. No random seeds were run.

| mutant | a test that would find it |
|---|---|
| `Feed.hasMissedKeys` returns false | hold the answer to a missed key, and require that the feed is not synchronized, and that a new watermark does not verify the partial table |
| `deleteStaleFilters` keeps the filter of a tenant segment that Follow omits | return without it in Follow, and require that `filteredKeys.keyCount` is 0 |
