# Campaigns before release 0.4

This was the section of `docs/guarantees.md` before the final campaign. `docs/known-issues.md` has the kinds that remain.

## Known violations

`evpn lab sim --focus DISTRIBUTION --seed FIRST --count SEEDS`:

| distribution | commit | first seed | seeds | with a wrong answer | with missed deadlines only |
|---|---|---|---|---|---|
| default | c604eac | 531000000 | 4,000 | 0 | 2 |
| `dense` | c604eac | 530000000 | 2,000 | 1, of a known kind | 63 |
| default | 9b0f4c1 | 104000000 | 100,000 | 0 | 22 |
| `dense` | 9b0f4c1 | 100000000 | 20,000 | 14: 8 of known kinds, 1 since repaired, 5 errors of the checker or the fault emulator | 613 |
| `dense` | 0195e3b | 110000000 | 10,000 | 8, not traced | 311 |
| `large` | 9b0f4c1 | 103000000 | 500 | 0 | 0 |
| `split`, `paths`, `loss` | 0195e3b | 110000000 | 10,000 each | 0 | 9, 11, 19 |
| `aging`, `recovery`, `extreme`, `saturation`, `timers` | 0195e3b | 110000000 | 5,000 each | 0 | 1, 1, 3, 2, 27 |

`journal/bugs/untraced-wrong-answers.md` lists the seeds with a wrong answer, and the causes that are known.

`journal/round-progress.md` has the causes of the missed deadlines. These classes are known:

| counter | situation |
|---|---|
| `late_moves` | a join waits `recovery_timeout`, because the reflector that served a restarted switch has failed before its others were complete for it |
| `late_moves` | a join waits while every reflector in reach has lost its table, and another is absent |
| `late_moves` | a join or a start waits for a reflector whose sources return too briefly to be flushed, or whose old disk awaits the answers of its racks |
| `late_moves` | a partition splits a rack, and the rack does not send on the link of the side that must learn an unmanaged VM. If the rack's switches restart meanwhile, that lasts until the heal |
| `late_moves` | every reflector has lost its table or has an old one, and their recovery waits for a switch |
| `late_withdrawals`, `late_moves` | a switch must open a new session at 60 ms or more between sites |
| `late_withdrawals` | a switch whose reflectors are absent or very slow sends a frame on its own failed link, which it cannot tell from a slow one |
| `late_failovers` | a rack sends on a switch that has over 125 ms of delay and no path to the destination |
| `late_failovers`, `late_broadcasts` | in a partial partition, the only relay is a switch without racks |
| `late_broadcasts` | random loss takes every broadcast of a sparse flow for 1 s |

Wrong answers are rare, not absent. These kinds are known, and `journal/open` has scenarios for most:

| counter | situation |
|---|---|
| `lost_addresses`, `stale_overrides` | A recovering node skips a source although a very lossy path to it existed within `recovery_timeout`. The source is a switch, or the node has reached an intact table |
| `stale_overrides` | An old disk or a returning switch has a deleted address, no table in reach has had it, and its rack has no link. That cannot be told from the only copy of a live one |
| `lost_addresses`, `stale_overrides` | Every copy of a record was lost, and a node answers before the rack's new route arrives. A reflector with an old disk, or one whose racks have restarted too, does not wait for the racks |
| `stale_overrides`, `lost_addresses`, `final_mismatches` | Every node restarts with a wrong wall clock, most rack processes included, so fabric time goes back |
| `isolated_drops` | A switch resumes from a pause, its output is then lost, and a late echo makes it apply a withdrawal. |

`journal/unavoidable-violations.md` shows that no design always avoids a skipped source or a late route without waiting. `journal/bugs/checker-false-alarms-after-restarts.md` has the checker's errors.

| on real processes | result |
|---|---|
| `evpn lab run scenarios/bilvane-soak.yaml`: full size, 30 minutes, 360 faults, one machine, commit 6658a00 | no violation. Goroutines and disk use are level; memory rose by 1 to 2% in the last quarter. It has not run since the fixes of that growth |
| `evpn lab chaos --switches 50 --duration 30s`, seeds 95000 to 95101, up to two at a time on 8 cores, commit 5261186 | no wrong answer. At 9e7446b, seed 95005 has 494 late moves: its joins wait for an absent reflector after the loss of every disk |
| `evpn lab chaos scenarios/bilvane.yaml --duration 60s --seed 1001`: full size, on 28 cores, commit 648a646 | no wrong answer; 123 late moves and 532 late withdrawals |

`journal/full-size-chaos.md` lists those seeds and commits. [Overload](../docs/performance.md) breaks the deadlines too, and [can outlast the load](../docs/performance.md).

### On a saturated host

Overload costs time: the deadlines do not apply while processes wait for a core. The other guarantees rest on evidence that does not depend on the run queue, with the exceptions below.
76,000 seeds of `evpn lab sim --focus saturation`, at several commits, showed two kinds:

| counter | seeds | situation |
|---|---|---|
| `lost_addresses` | 5 | Every copy was lost, and a node that reads its input late completes a join without the rack's new route. The saved cases pass since the reflectors wait for the racks |
| `stale_overrides` | 1 | Reflectors are seconds behind the mesh, and two switches time out different numbers of one location epoch. The deleted address returns for an instant |
