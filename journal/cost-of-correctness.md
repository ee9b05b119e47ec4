# What the fixes since 0e3c786 cost

Each comparison alternates the two commits on a 32-core VM that runs nothing else. Each tree is judged by its own checker, and the newer one is stricter.
The file of each bug in `journal/bugs` has the cost of its own fix.

## The reference scenario

`evpn lab run scenarios/bilvane.yaml`. No run had a violation. The host stole CPU time during the first pair.

| | 0e3c786 | 12790cf |
|---|---|---|
| move p99, ms | 180, 88, 78 | 139, 82, 80 |
| the same during a resync | 171, 107, 96 | 193, 110, 110 |
| withdrawal, max, ms | 126, 112, 73 | 418, 109, 83 |
| outage, max, ms | 56, 59, 58 | 58, 56, 58 |
| cores | 18.1, 17.4, 15.7 | 18.1, 16.6, 16.0 |

docs/performance.md has the later comparison with f247144. Without stolen time, the fixes cost about 4 ms of the move p99, 0.6 cores, 1 MB per switch and 3 s of the cold start.

## Outages of all reflectors

docs/performance.md has the figures. Neither commit gives a wrong answer. The ranges of late moves overlap, but without stolen time the newer commit had more: 648 and 2,765 against 211 and 1,014.
The likely cause is that a recovery after the loss of every table now waits for the racks' announcements. That was not traced at full size.

## Missed deadlines in the simulator

Of the `dense` seeds 20000000 to 20001499, 29 miss a deadline at 0e3c786, 47 at be62fae, and 43 at d937aaa. The rise is in `late_moves`, and remains with the forwarding fixes reverted. Late withdrawals are in 3, 7 and 2 seeds.

## Gateways

`TestTwoGatewaysConvergeToModel` now sends keepalives, which is a weaker input than before: a gateway corrects a record only after a speaker's next message, so it no longer converges beside a speaker that stays silent.

## Earlier campaigns

| distribution | commit | first seed | seeds | with a wrong answer | with missed deadlines only |
|---|---|---|---|---|---|
| default | 363389f | 35000000 | 4,700 | 0 | 1 |
| default | 3dfbec5 | 38000000 | 3,000 | 0 | 0 |
| `recovery` | 3dfbec5 | 37000000 | 1,000 | 0 | 0 |
| `saturation` | 3dfbec5 | 37000000 | 1,000 | 0 | 3 |
| `dense` | 363389f | 34000000 | 2,800 | 2, of which 1 is an error of the checker | 93 |
| `dense` | 3dfbec5 | 36000000 | 1,500 | 1 | 49 |

The other distributions last ran at commit 4485a41, before the present waits of a recovery. They had no wrong answer in 10,016 seeds each, or 1,024 of `large`.
About 1 in 30 `dense` seeds misses a deadline, against 1 in 52 then.

A default campaign from seed 73000000 at 216049a was stopped after at least 22,000 seeds, because the code had changed. It had one wrong answer.

| distribution | commit | first seed | seeds | with a wrong answer | with missed deadlines only |
|---|---|---|---|---|---|
| default | 674a115 | 90000000 | 30,000 | 0 | 5 |
| `dense` | 9b30e00 | 91000000 | 8,000 | 2 | 247 |
| `split`, `paths`, `loss` | 5c3e87c | 92000000 | 10,000 each | 0, 0, 1, since repaired | 12, 13, 17 |
| `recovery`, `extreme`, `saturation`, `timers` | 5c3e87c | 92000000 | 5,000 each | 0 | 3, 2, 2, 27 |
| `aging` | 5c3e87c | 92000000 | 5,000 | 1, an error of the checker | 3 |

## The reference at 2c17641

| figure | limit | 0e3c786 | 2c17641 |
|---|---|---|---|
| violations | 0 | 0, 0, 0 | 0, 0, 0 |
| false detections | | 12, 0, 0 | 0, 10, 0 |
| outage, max, ms | 500 | 58, 62, 67 | 64, 64, 62 |
| detection to last switch, max, ms | 500 | 117, 95, 76 | 65, 77, 80 |
| move to last switch, p50, ms | | 56, 55, 55 | 55, 55, 55 |
| p99, ms | 1,000 | 89, 79, 77 | 83, 81, 77 |
| p99 during a resync, ms | 1,000 | 123, 103, 98 | 105, 95, 94 |
| broadcast gap, max, ms | 1,000 | 54, 51, 70 | 65, 69, 60 |
| reflector restart, empty disk, s | 10 | 4.3, 4.3, 4.3 | 4.3, 4.3, 4.3 |
| cold start, s | | 66, 31, 30 | 35, 34, 33 |
| RSS, median switch, MB | | 53, 52, 52 | 54, 54, 54 |
| RSS, median reflector, MB | | 210, 205, 199 | 205, 205, 221 |
| cores | | 16.7, 15.4, 15.3 | 16.6, 16.2, 16.1 |

At 9b0f4c1, 5,000 seeds each of `aging`, `recovery`, `extreme`, `saturation` and `timers` (from 101100000, in steps of 100000) had no wrong answer, and 3, 2, 4, 6 and 30 with missed deadlines.
