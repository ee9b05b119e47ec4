# Fewer time constants

The goal was under 67, half of the 134 of 83e89df. `ablations/count.py` found 124 before this work, and 98 after it; other changes have made that 97. **The goal is missed.**
Six of those are unit conversions, such as `time.Second / rate`. The script does not see a multiple of the BFD interval that has no name, nor `steering`, `bfd`, `clock` or `rack`.

A constant went only if its mechanism went, or if another had the same job. Writing 150 ms as three intervals would lower the count and change nothing; one such case is marked below.

## Merged

| now | was | behavior |
|---|---|---|
| `tuning.PathHoldDown`, 2 s | a session's lag and loss, a tunnel's failure and loss, the spacing of alerts: 2 s each. A bad next hop: 1 s | the last is avoided twice as long |
| `tuning.MaxRoundTrip`, 450 ms | the dial timeout and the age of an echo reply. The wait for a KEEPALIVE's acknowledgement: 400 ms | 50 ms longer for that |
| one probe timeout, doubling from 50 ms to 800 ms | learning: 80, 300, 700, 700 ms. Aging: 250 ms to 1 s. Bindings: 50 to 800 ms | learning: 100, 200, 400, 800 ms, so the fourth probe is within the deadline. Aging: 200 to 800 ms |
| `BackgroundIntervals`, 5 | surveys and the echoes of broadcasts: 5. Their path requests: 3 | those are rarer |
| `PropagationTime`, 1.5 s | a sibling's link: 750 ms. A reflector's records, and the minimum without links: 1.5 s | an unattached rack times out 750 ms later, which is the safe direction |
| `MaxPresenceAge`, 1 s | that, and the age of a relayed route: 800 ms | both must only be within the shortest retention |
| `ResendDelay` | that, the repetition of a binding, and that of a static address | none |
| `SessionDelay`, 1.4 s | a starting reflector's waits for its view and its mesh: 1.4 s and 1.5 s | 100 ms earlier for the mesh |
| `IdleCommitInterval` | that, and the retry of a failed commit | none |
| `recovery_timeout` | the wait of a VM without an IP for its join: 2 s | it waits as long as the join does |
| BFD's detection time | the lifetime of a flapping link's answer | none: a new name for the same value |

## Deleted

| timer | why it could go |
|---|---|
| A tunnel stayed verified, and was scanned, for 250 ms after its last use | Only a switch that no reflector hears needs a proof, and that has its own lifetime |
| A new session was suspended unless BFD was up after 400 ms | It kept a switch in a one-way partition from advertising. The lease does that now: without the timer, its scenarios gave the same results in 300 seeds |
| An announcement was relayed if its route had not returned in 100 ms | No effect in 1,900 seeds, probably because the standby feeds get the route too |
| A binding waited 5 ms for a stale clock | Its scan runs only every 10 ms |
| Held frames were retried every second BFD interval | They are retried in each |

## Before and after

`go run journal/ablations/campaign.go 8000000 paths:1500 ...`, at d1f4a1f and with all changes but that of the KEEPALIVE. Cells give the failed seeds, and the means of each seed's longest move and outage in ms.

| group | seeds | before | after |
|---|---|---|---|
| default | 2,000 | 0; 71, 42 | 1; 71, 42 |
| `paths` | 1,500 | 1; 60, 102 | 2; 59, 103 |
| `loss` | 1,200 | 4; 365, 76 | 3; 361, 77 |
| `aging` | 1,000 | 0; 114, 54 | 0; 115, 54 |
| `split` | 1,000 | 1; 283, 99 | 1; 284, 99 |
| `saturation` | 800 | 2; 575, 153 | 3; 579, 153 |
| `recovery` | 500 | 0; 47, 32 | 0; 47, 32 |
| `timers` | 300 | 2; 67, 39 | 2; 63, 39 |
| `dense` | 250 | 24; 829, 154 | 25; 769, 118 |
| 196 regression scenarios under other seeds | 980 | 8; 221, 79 | 7; 220, 79 |
| `TestPathFaults`; `TestFocusedScenariosKeepDeadlineOfMoves` | 1,050; 1,500 | 1; 7 | 1; 7 |

All are missed deadlines, but for `loss` 8000233 before, which has `lost_addresses`. Nothing here repairs it: its phases have moved.
The new default failure is a late join, and its scenario passes 100 other seeds on both sides. `saturation` had a longer broadcast gap, 197 ms against 188, but 177 on both sides in 800 further seeds.
The changes were measured together, and on 4 to 8 switches only.

## Tried and kept

Each was disabled alone, at f5ededd: about 120 seeds of its own scenarios, 300 of a focus, and the regression scenarios.

| mechanism | without it |
|---|---|
| A withdrawn switch counts again after 500 ms | `late_withdrawals` in 24 of 120 |
| Failure notices | `late_broadcasts` in 29 of 120 |
| A flapping link still carries frames | the longest broadcast gap rises from 184 ms to 304 |
| The cap on a tunnel's round trip | the longest outage rises from 166 ms to 210 |
| Relayed routes | the longest move rises from 124 ms to 138 |
| The longer stall timeout on a slow path | no effect here, but 41 of 60 seeds failed on 40 switches (`late-moves.md`) |
| Alerts to siblings | no effect, also in 750 seeds of path faults. No invariant explains that, so they stay |
| The probation of a mesh session, and the hold after a long stall | no effect, also in 420 and 200 further seeds. The first row probably hides them, but it does not apply to more than 32 switches at once |

So the invariants have made few of the remaining timers redundant. They decide liveness, pace work on a large fabric, or bound a backoff, and the invariants say nothing about those.
The pacing cannot be judged on 8 switches. Halving the count needs one failure detector for sessions, links and tunnels, in place of three.
