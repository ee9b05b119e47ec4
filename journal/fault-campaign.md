# Fault campaign

Commit dc9bf96, on 12 AMD EPYC VMs of 8 cores. Each seed ran once. No failure was shrunk or traced.

## Simulator: 287 of 100,000 seeds failed

`evpn lab sim --seed 100001 --count 100000`, split into 12 ranges that took 81 to 123 s each. No seed panicked, livelocked
or failed to start, and none had a loop, a duplicate, an echo or a tenant leak. A seed can be in several rows.

| violation | count | seeds |
|---|---|---|
| `late_moves` | 114 | 100304, 101302, 103226, 104099, 105326, 105455, 105531, 106096, 106921, 107595, 107999, 108351, 108818, 109939, 110117, 110826, 111683, 112067, 112439, 117566, 118111, 118307, 118943, 119573, 120126, 120450, 120834, 121065, 122257, 123642, 123703, 125051, 125625, 126557, 127019, 127147, 128620, 129223, 129909, 130609, 130682, 131164, 131194, 131867, 135620, 135778, 136623, 138543, 141095, 141762, 142646, 143579, 146234, 146581, 147045, 147105, 147603, 147699, 148251, 149491, 150314, 150796, 150935, 151019, 151778, 152016, 154446, 154983, 156362, 159199, 160136, 160271, 161123, 161468, 165153, 166167, 168366, 169298, 169663, 170261, 170598, 170843, 171921, 172160, 173018, 173385, 177116, 178160, 178233, 180469, 180615, 181867, 183090, 183125, 183275, 183448, 184150, 185010, 185362, 186062, 187134, 187273, 188143, 191396, 192942, 193489, 194226, 196082, 196119, 196812, 196979, 197542, 199113, 199666 |
| `late_withdrawals` | 49 | 101434, 102633, 105600, 105774, 107829, 113658, 115219, 115400, 117851, 121056, 121531, 122475, 124137, 125108, 126557, 127250, 127893, 129770, 131354, 133033, 133450, 134347, 134581, 140131, 140348, 141059, 141647, 144375, 147699, 151654, 153101, 153177, 153239, 155598, 158074, 159799, 160224, 163107, 165109, 168426, 172962, 174487, 174719, 177650, 185371, 192850, 193504, 196130, 199614 |
| `late_failovers` | 45 | 107959, 108818, 109291, 113682, 115517, 116622, 118330, 122883, 129223, 133351, 137031, 138828, 145125, 146686, 146810, 147186, 149364, 158293, 159855, 160136, 160557, 163308, 163835, 165119, 165795, 166136, 171995, 172981, 174927, 175490, 177804, 178894, 179983, 180084, 183563, 186087, 186243, 187551, 190322, 190460, 193766, 195285, 195555, 196343, 198241 |
| `final_mismatches` | 40 | 107051, 111393, 113334, 113725, 113735, 113815, 115469, 117325, 119855, 121094, 121271, 122791, 123886, 126473, 129223, 131649, 132301, 136075, 136101, 136718, 137026, 138407, 146371, 153875, 159514, 160576, 161446, 168031, 168113, 170799, 171118, 173964, 181511, 183695, 186347, 190589, 191690, 191701, 196634, 197225 |
| `stale_overrides` | 19 | 100179, 102046, 106847, 107595, 112062, 118367, 125607, 131614, 136123, 136971, 137167, 150209, 160875, 167491, 174963, 180410, 185375, 191555, 194585 |
| `isolated_advertisements` | 11 | 114906, 128865, 149918, 152595, 161523, 168440, 171007, 172383, 173742, 194654, 198949 |
| `late_broadcasts` | 8 | 107959, 108375, 123006, 131194, 141199, 145125, 147603, 186243 |
| `isolated_drops` | 8 | 108621, 149556, 153779, 165949, 168626, 182827, 183163, 183845 |
| `lost_addresses` | 5 | 101439, 128119, 130710, 141137, 151274 |

`final_mismatches`, `stale_overrides`, `lost_addresses` and `isolated_advertisements` are wrong answers, not missed deadlines,
unless the checker is wrong. `simulator-findings.md` has analyzed a few seeds at the start of this range, so those are not new.

## Real processes: 6 of 100 seeds failed

`evpn lab chaos --switches 50 --duration 30s --seed N` for N from 1 to 100, each alone on its machine.

| seed | violations | first instance |
|---|---|---|
| 40 | `late_moves` 17 | 1.05 s after the move |
| 41 | `late_moves` 62, `late_withdrawals` 1 | 10 switches used a killed switch for up to 503 ms |
| 42 | `lost_addresses` 6 | An unmanaged VM moved A→B→A in 30 ms during other faults. B's switch withdrew it, and reflectors removed it. This resembles simulator seed 40890. The run also had 177 false detections |
| 56 | `late_withdrawals` 1 | 2 switches used a killed switch for up to 781 ms |
| 60 | `late_withdrawals` 1 | 2 switches, 505 ms |
| 73 | `late_withdrawals` 1 | 4 switches, 503 ms |

## Simulator at commit cbcc8d3: 11 of 100,000 seeds failed

`evpn lab sim --seed 9000001 --count 100000`, in 20 ranges on 24 shared cores. No seed of this range had been run before, and each ran once. The checker was
corrected in several places since dc9bf96, so not the whole difference from 287 is the system's. There was no `stale_overrides`, `lost_addresses`,
`isolated_advertisements` or `final_mismatches`, and no loop, duplicate, echo, tenant leak or run error.

Each failure was shrunk. The last column is read from the shrunk scenario's timeline; none was traced to the code, and none is fixed.

| seed | violation | shrunk scenario |
|---|---|---|
| 9022256 | `late_moves` | An unmanaged move with 115 ms of delay on the rack's switches and their reflectors. 10 ms late |
| 9047048 | `late_moves` | One fault: 73 ms of delay and 50 ms of jitter on the switch that learns an unmanaged VM. It advertises after its fourth confirmation, 1.4 s after the move |
| 9078135 | `late_moves` | Both links of the rack have 124 ms of delay and 5% loss. Five confirmations, and 1.8 s |
| 9089107 | `late_moves` | The rack's links have 75 ms of delay during a partition of another site. Two siblings each confirm several times. 38 ms late |
| 9027626 | `late_moves` | 599 ms of delay and 20% loss on three reflectors end, and a switch is served again 0.9 s later. 59 ms late |
| 9041695 | `late_moves` | A join during 50% loss on the site's reflectors completes 0.5 s after the switch is served again |
| 9019102 | `late_failovers` | 50% loss on both switches of the source rack ends. The flow resumes after 514 ms, when the rack changes its link |
| 9023166 | `late_failovers` | A rack's links return while its switches have 83 ms of delay and 5% loss. The flow resumes after 625 ms |
| 9087839 | `late_failovers` | A gap of 525 ms during a partition of the tunnels, 0.4 s after a delay of 424 ms on one switch of the rack has ended |
| 9049664 | `late_withdrawals` | A switch is killed 7 ms after 50% loss on the reflectors ends. Another drops it as a next hop, and uses it again for 217 ms |
| 9069018 | `isolated_drops` | A cut-off switch has no next hop for its own rack 0.6 s after a 23 ms blackhole of that link, during overlapping partitions |

Four of the six late moves are the learning of an unmanaged VM over a slow path. Seed 801835, outside this range, has a `stale_overrides` at the same commit (`wrong-answers.md`).

## Real processes at commit 3ed1c06: 37 of 100 seeds failed, on a shared host

`evpn lab chaos --switches 50 --duration 30s --seed N` for N from 5001 to 5100, 7 at a time on one 32-core VM. Other labs, simulator campaigns and the test suite ran
on it too, so this is not comparable with the 6 of 100 above. No campaign of this commit has run on a quiet host.

| load average at the end of the run | runs | failed |
|---|---|---|
| under 200 | 53 | 4: seeds 5011, 5014, 5016, 5019 |
| 200 to 385 | 47 | 33: seeds 5037 to 5062, 5064, 5066, 5074, 5075, 5077 to 5079 |

| violation | runs |
|---|---|
| `late_failovers` | 34 |
| `late_moves` | 5 |
| `late_withdrawals` | 5 |
| `late_broadcasts` | 3 |
| `isolated_advertisements` | 2: seeds 5044, 5048 |
| `isolated_drops` | 1: seed 5055 |

No run had a loop, a duplicate, an echo, a stale override, a lost address, a tenant leak or a final mismatch.

A long run queue postpones every detection, by design (`overload.md`). That explains the late failovers that were traced in earlier runs (`full-size-chaos.md`); those here were not traced.
**It also breaks promise 5, which is not fixed.** In seed 5044 a switch advertised 100 ms into a partition of 660 ms, its session was not suspended in that time, and the route arrived after the heal.
In seed 5048 a switch advertised 510 ms into a one-way partition that it had not yet detected. Resetting the sessions after a fixed silence would close the first case, at the risk of the reconnection storms that the deferral prevents.

As a diagnosis, 37 of the failed seeds ran once more, and 21 failed again, none with an isolation counter. The first 14 to finish all passed, including the four of the first row. The
failures began when the load average rose past 200 again.

Three seeds failed the same way twice, so they may be defects that do not need the load. In seed 5061 one broadcast flow delivered nothing from 11.67 s to 16.6 s both times, 1.7 s after
its path had returned; that is not traced. Seeds 5048 and 5078 had 87 to 222 late moves. In the first instance of 5048, a rack's addresses had timed out during an outage and returned 1.5 s after its links.
The likely cause is that a saturated host pauses paced announcements for 250 ms per step.

The same 100 seeds then ran at d890099, ten at a time with nothing else on the machine, at a load average of up to 103. One failed: seed 5060, with one `late_withdrawals`, which I did not trace.
Seeds 5048, 5061 and 5078 passed.

At full size, three runs of two seeds all failed: see `full-size-chaos.md`.

## 30 minutes at full size

`scenarios/bilvane-soak.yaml` at 6658a00, once, alone on the machine, with 0.2 cores of steal time on average: 360 faults and no violation. Move p99 was 117 ms and the maximum 758 ms,
the longest outage 359 ms, and there were 2,652 false detections.

| median of each quarter | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| RSS of all switches, MB | 71,733 | 72,889 | 74,600 | 75,416 |
| RSS of all reflectors, MB | 3,940 | 4,015 | 4,087 | 4,186 |
| stores, MB | 1,656 | 1,657 | 1,732 | 1,702 |

Goroutines were constant and the stores level. **Memory had not levelled off:** it rose by 1.1% and 2.4% in the last quarter. Moves spread tenant segments over more racks, so switches import more,
but I did not measure how much of the rise that explains, and it does not explain the reflectors'.

## Three more campaigns of 100,000 seeds

Each range was new, and each seed ran once. The checker became stricter in five rules and less strict in others meanwhile (`independent-check.md`).

| commit | first seed | failed | seeds |
|---|---|---|---|
| ae6f443 | 19000001 | 5 | `late_withdrawals` 19003103, 19027451, 19075985; `late_moves` 19061287; `lost_addresses` 19094350 |
| d55737c | 20000001 | 7 | `late_withdrawals` 20051230, 20056381, 20062178; `late_failovers` 20048398, 20075515; `lost_addresses` 20067171; `isolated_advertisements` 20018534 |
| 19f5d32 | 22000001 | 5 | `late_withdrawals` 22017879, 22050262; `late_moves` 22021787; `late_failovers` 22091296; `isolated_advertisements` 22027587 |

I stopped a fourth, from 21000001 at 484dac3, when that commit proved wrong. Each campaign found other classes, so the rate falls more slowly than the fixes land. The missed deadlines of the last two were not traced.

- **20067171.** A starting reflector reached a serving one only through its starting sibling, and pulled the sibling's table before the sibling had merged the serving one's. The shrunk scenario failed 286 of 300 seeds, and 98 of 100 at 90d6f8c.
  The sibling now offers its table only after that merge. My first version waited for a *serving* peer's table, which never came from a peer that began to serve after the pull: 15 of 60 seeds of `peer-serves-after-pull.yaml` then never converged.
  `--focus recovery` found that. Both scenarios now pass 200 seeds, and that focus 6,000 new ones.
- **20018534** is open: `open/route-between-two-total-losses.yaml` fails 22 of 300 seeds. Total loss with 299 ms of jitter stops for 26 ms, the switch gets a session in that time, and it originates routes after the loss has resumed.

| real processes, 50 switches, two runs at a time on VMs of 8 cores | runs | failed |
|---|---|---|
| seeds 6001 to 6048 at ae6f443 | 48 | 6026 (`late_withdrawals`), 6027 (366 late moves) |
| seeds 7001 to 7100, d55737c with `crowding.go` | 100 | 7024 (one `late_failovers`), 7083 (199 late moves), 7018 (no result) |

Seed 7018 was a defect of the lab. A reflector that restarted on a slow disk read the faults only at its first input, so the fault outlasted its end until the store was open. A second reader confirmed that, and the scenario now passes. The other four were not traced by me.

## Four campaigns against wrong answers

Each range was new. A cell has the seeds with a wrong answer, the seeds with any violation, and the seeds run. The checker and the recovery changed between the columns too.

| distribution | 6121bdd, from 5000000 and 5100000 | before 71034d5, from 6000000 | 3b0a7e9, from 7000000 | 764aad7, from 8100000 |
|---|---|---|---|---|
| default | 1, 6, 60,000 | 0, 16, 20,000 | 1, 34, 100,000 | 0, 19, 100,000 |
| `aging` | 0, 1, 4,000 | 0, 8, 6,000 | 0, 9, 10,016 | 0, 2, 10,016 |
| `dense` | 69, 2,392, 24,000 | 14, 1,851, 20,000 | 8, 298, 10,016 | 7, 199, 10,016 |
| `extreme` | 0, 2, 4,000 | | 2, 12, 10,016 | 0, 3, 10,016 |
| `large` | 0, 0, 160 | | 0, 1, 1,024 | 0, 1, 1,024 |
| `loss` | 0, 1, 4,000 | | 0, 21, 10,016 | 1, 12, 10,016 |
| `paths` | 0, 3, 4,000 | | 0, 28, 10,016 | 0, 9, 10,016 |
| `recovery` | 0, 2, 10,000 | 1, 5, 10,000 | 0, 0, 10,016 | 0, 1, 10,016 |
| `saturation` | 5, 39, 30,000 | 1, 13, 16,000 | 3, 11, 10,016 | 0, 8, 10,016 |
| `split` | 0, 20, 20,000 | 0, 7, 6,000 | 0, 9, 10,016 | 0, 11, 10,016 |
| `timers` | 0, 67, 10,000 | 0, 80, 10,000 | 0, 70, 10,016 | 0, 62, 10,016 |
| saved scenarios | 16, 370, 21,658 | 1, 498, 22,300 | 0, 389, 23,100 | 1, 234, 23,597 |
| an evacuation of 20,000 VMs | | | 0, 0, 128 | 0, 0, 128 |

`lost-history.md` has the repairs of the floor. The others:

| defect | effect | fix |
|---|---|---|
| 452 ms of delay kept BFD down on every link of a rack, and that time counted as detached | addresses timed out early | a link on which the rack is heard is untested, not down |
| The timeout of an unattached rack needed no lease, and a saturated host postpones suspensions | an isolated advertisement | it needs one |
| A Nack directed a retained copy to its source rack | `isolated_drops` in 6 of 24,000 `dense` seeds | a cut-off switch uses its own record |
| Aging replaced an advertisement at each of the rack's resends, in the same phase | a start never settled with an `address_timeout` of 500 ms | only while acknowledgements are overdue |
| BFD took the discriminator of an earlier connection, and stream data kept that end up. Closing after 2 s of suspension had hidden this | a mesh session stayed suspended for ever in 3 of 10,016 `saturation` seeds | accept a handshake once that discriminator is silent |
| All switches of a rack restarted within 69 ms, while one link had failed unnoticed | the rack never announced again | that link's failure restarts the announcements |
| A switch got a record from a partitioned reflector after its flush | an incomplete table was served | the skip of a reflector flushes the switches again |

What remains at 764aad7:

| seeds | kind |
|---|---|
| `loss` 8105776, `dense` 8103705 | errors of the checker: by their numbers, the reflector merged an earlier stay in that rack, and never the route |
| `dense` 8101055 | a new copy behind a lagging stream (`unavoidable-violations.md`) |
| `dense` 8104385, 8110015; 8103918, 8104815, 8106297 | not traced. By their timelines, the first two skip a source that had a chain briefly, and the others have their only copy on a switch behind the floor |
| `restored-route-in-paused-reflector.yaml`, seed 8100065 | since repaired: two reflectors confirmed their own clocks at once. 140 ms after every node has restarted, a claim in one site 0.3 ms before a move gets a higher number than the claim in the other site 2 ms after it |

## A fifth campaign

`docs/guarantees.md` has the counts of 4485a41, from seed 9000000. Each of its 13 wrong answers was traced. Timelines alone had suggested that nearly all of the previous campaign's were unavoidable; traced, only three of these were.

| seeds | cause | state |
|---|---|---|
| default 9020973 | a timeout was abandoned with the lease, and nothing probed the VM, which had returned | repaired |
| `dense` 9004843 | fabric time stepped back, and running switches kept their bounds | repaired |
| `dense` 9003059 | a clock 15 s behind took an old disk as recently verified | repaired |
| `dense` 9001639 | the comparison of an empty import had no digest, so it waited like a join | repaired |
| `dense` 9001324, 9003531, 9006208; `saturation` 9000963, 9005799 | see `open/` | open. Shrinking exposed two more |
| `dense` 9003014, 9005793, 9009730 | see `open/` | unavoidable |
| `dense` 9001419 | an earlier stay in the same rack was taken for the route | error of the checker |

A shorter campaign followed these repairs, at c46a6ad from seed 9500000. It had no wrong answer in 48,000 default seeds (5 missed deadlines), 9,600 of `recovery`, and 4,800 each of `aging`, `saturation` and `timers`.
Of 4,800 `dense` seeds, 8 had one, and none of them is traced: `lost_addresses` in 9502356, 9502626, 9502915, 9503806 and 9504778, and `stale_overrides` in 9500565, 9502784 and 9503940.
