# Independent check

The reviewer wrote none of the nodes. It audited the checker, and compared the lab's verdict on real
processes with a second analysis of the same histories.

## Promises

| promise | second analysis |
|---|---|
| No loop, duplicate, echo or tenant leak | every received packet against its send record. Loops only from the switches' path records |
| No broadcast gap over 1 s, no unicast gap over 500 ms | every probe flow |
| No use of a failed attachment after 500 ms | the last packet sent to it, timed from injection. Next-hop tables are not checked |
| A move is known within 1 s | every move on every importing switch |
| No older location after a newer one, across restarts | every table change |
| An acknowledged address stays | every removal, and every table that is declared complete |
| Convergence | the replayed address tables against the ground truth. The election is not checked |
| A cut-off switch keeps forwarding and advertises nothing | only its gaps and removals. Advertisements rest on the lab's checker |
| Bad input gives an error with file, line and key, and exit status 2 | 16 bad scenarios, 3 bad configurations, bad flags |
| The commands in `docs/lab.md` work as shown | `up`, `ping`, `move`, `fault`, `show`, `down` |

## Method

`scenarios/overlapping-faults.yaml`, `partitions.yaml` and `reflector-outage.yaml` have 36, 24 and 48
switches, and together use every action and extra key. They were written before the first run and
never changed. The three ran concurrently, on a machine that other work had overloaded (load average
above 100 on 32 cores when sampled).

The second analysis shares only the log decoder and the plan with the lab. It has no reachability
model: it prints every anomaly with the faults that touched it, to be read by hand.

## Findings

No run had a loop, duplicate, echo, leak, lost address or final mismatch, in either analysis. One of the
four rounds of runs had a stale override: see "Stale override" below.

| finding | evidence | outcome |
|---|---|---|
| An unmanaged VM stayed unknown for 3.1 s while a data partition separated its rack's switches | `partitions`, at 6.27 s | fixed |
| The same for 3.2 s, after an arrival 60 ms into a `to_switch` blackhole | `overlapping-faults`, at 4.06 s | fixed |
| A rack kept using a switch whose tunnels had failed one way: gaps of 1,091 ms and 632 ms | `overlapping-faults`, at 13.0 s | 236 ms after the same fixes |
| A rack left a paused switch after 560 ms, for a gap of 802 ms | `reflector-outage`, at 16.0 s, first run only | cause not found. Two copies of each scenario ran at once by mistake |
| Two gaps of 509 ms with a working relay had no violation | `partitions`, at 10.0 s: the only disagreement on a verdict | the exemption is narrowed, row 1 below |
| False detections: 78, 36, 256 and 661 in four runs, sampled ones mostly at the reconnection of 48 switches over TLS | `reflector-outage` | open; not measured on an idle machine |
| A route queued during a partition reaches a paused reflector after the switch has closed the session | simulator seeds 30330 and 31166, hidden by row 6b | see `simulator-findings.md` |
| `lab fault explode` reports the missing target before the unknown action; `lab move` accepts a VM's present rack | by hand | cosmetic, open |

In the third round all three scenarios passed, and the figures agreed:

| maximum in ms, lab / second analysis | `overlapping-faults` | `partitions` | `reflector-outage` |
|---|---|---|---|
| move | 593.75 / 593.75 | 221.41 / 221.41 | 235.12 / 235.12 |
| unicast gap | 235.86 / 235.86 | 218.98 / 218.98 | 235.43 / 235.43 |
| broadcast gap | 192.74 / 190.93 | 212.38 / 212.38 | 184.30 / 232.46 |
| unicast packets delivered | 77,698 / 77,698 | 63,046 / 63,046 | 55,183 / 55,183 |

The broadcast figures have different samples. The lab takes every hosting rack, but only gaps in a
fault's window with a surviving path. The second analysis takes every gap under 1 s at each flow's
target rack. The 48 ms difference was not traced.

### Stale override

In the fourth round (commit 9237053), both analyses counted 11 stale overrides of one unmanaged VM in
`overlapping-faults`. It was in racks 30, 39, 50, 17 and 30 within 140 ms. Switches held 39, 30, 17 and
30, with the wrong rack 17 for about 8 ms. So one claim of rack 30 had a number between those of 39 and 17.

A probe retry from the first visit can take its number while the VM is away, and be answered after its
return. It lacks the observation before the number that `ReadLatest` requires. The simulator reproduces
this with `internal/lab/sim/testdata/return-during-retry.yaml`: 24 VMs, 500 moves per second, and jitter.

| design | failing, of seeds 1 to 100 |
|---|---|
| as found | 34 |
| a RARP restarts a numbered retry (wrong guess, reverted) | 33 |
| an answer to a retry only starts a new first round (kept) | 6: seeds 4, 31, 37, 71, 74, 88 |
| the same, and every RARP restarts the task (reverted) | 7 |

**The defect is reduced, not removed.** In seed 4 the VM leaves and returns within 29 ms, probably
between the number and the probe of a first round on a switch with jitter. The wrong location lasts
until the next claim. Managed VMs carry their own numbers and are not affected.

## Verdict on each change of the checker

The test was whether the old rule fails every possible design. `exemptions_test.go` has a clean and a
broken history for each boundary.

| | change | verdict | reason |
|---|---|---|---|
| 1 | A dead end exempts a flow | narrowed | An ingress can relay through another switch, as `selectDetour` does. Only a dead end with no relay is exempt. |
| 2 | An announcement may be hashed beyond a partition | narrowed | True of any LAG, but not once a joined sibling has confirmed the move. |
| 3 | A source must have held its copy for `site_rtt` + 50 ms | kept | A dead reflector knows of no deletion, and a copy needs time to travel. The 50 ms is a choice. |
| 4 | A switch must import again only for a copy that names its rack | kept | Otherwise no reachable node can tell it the newer location. |
| 5 | A deletion may be lost | narrowed | It also excused a rolling loss of disks, and ignored tombstones on other switches. |
| 6a | Aging needs no confirmation | kept | Silence has none, and the whole timeout must follow the reconnection. |
| 6b | A pause may start within the detection allowance | narrowed | Not if a partition blocked the message. A sibling's buffered route no longer counts against the blocked switch. |
| 6c | A withdrawal appears only by a change | kept | An empty disk is no withdrawal. |
| 6d | A location that the switch held never appears | narrowed | It hid a VM that left and returned during the isolation. |
| 6e | `isolated_drops` needs a last known path | narrowed | Only for a remote link that the switch has stopped using. This found a drop on a flapping local link (seed 14). |
| TCP | No backoff | narrowed | Linux's `tcp_stream_is_thin` needs fewer than 4 segments in flight, so other streams back off again. Fast retransmit is not emulated. |
| TCP | Retransmissions succeed after the fault | kept | Nothing drops them. |

Of 1,200 new simulator seeds, 4 failed before the narrowing and 9 after. One of the 9 was the
reviewer's own mistake, the sibling's route in row 6b.

Four later requests were accepted, each with its pair of histories:

- The deadline starts again when an announcement can no longer be missed. No node reacts in 0 ms.
- A move is superseded by one whose announcement may be missed, if it was never acknowledged.
- The announcement may go to a switch without reflectors, if failover forces the LAG onto that switch.
- A permitted timeout ends an acknowledgement.

## Repeat

The three scenarios and the second analysis ran again at 093e981, on an idle machine. Both found no violation, and there was no false detection.

## Second review

By a reviewer that again changed no node.

### Three test changes that nobody had checked

| change | verdict | evidence and action |
|---|---|---|
| `UndoMargin` (f9b84e3) | kept | It shortens only the interval in which a fault is certain, by the measured clock error, and is 0 on one machine. It had no checker test; now it has a pair of histories. |
| Missing logs | narrowed | With a fault that was never undone, it erased every final mismatch, also a checkpoint that differs from the ground truth before the load or from its own log. Only convergence is exempt now. The HTML report showed PASS for a run with missing logs, and now shows INCOMPLETE. |
| Duplicate MAC: at most 30 changes in 20 s, raised to 38 (97c6941) | strictness restored | The nodes make 29 to 31 changes, and their documented schedule permits 38, so 30 was wrong. But 4 free reclaims (32 and 37 changes) and a first delay of 125 ms (30 and 37) both passed the new test. It now also limits each switch to 9 reclaims; both mutations make 10. |
| Rack pacing: 20 racks cut to 16 (ff77c9f) | restored | The cut kept the test below the new limit on announcements without a verdict. The test has 20 racks again, and sends the verdicts. |

### Gaps between the checker and the promises

Counts are failing simulator seeds from 100001 on, with the nodes of 64697b7.

| gap | verdict | new failures |
|---|---|---|
| A copy counted only on a serving reflector or a switch of the VM's rack | closed: every reachable switch counts, and the disk of a starting reflector | 1 of 10,000: seed 107004 |
| The exemption for an unreachable copy never ended | closed: it ends 1 s after a copy becomes reachable | none in those 10,000 |
| A copy beyond a partition | exempt, as `address_without_reachable_copy`. A restarted node cannot obtain it, and cannot tell it from the loss of every copy | |
| An old disk | a copy only while younger than `tombstone_retention`. The first version had no such limit and blamed seed 103374, where the reflector could no longer tell live records from deleted ones | |
| A managed VM could stay if every copy of its deletion was lost | closed, because racks now repeat deletions | none in 4,000 seeds of `--focus recovery`, with the nodes of that time |
| No path if every ingress needed a relay | closed, for unicast and broadcast | 23 of 10,000 |
| A path through two or more relays | exempt, as `gap_with_path_through_several_relays`. This is a limit of the design, which redirects once to exclude loops, not a physical one | |
| A live VM's address may time out in its former rack, and this was not counted | counted, as `address_timed_out_in_former_rack`. That rack cannot tell a move beyond a partition from a deletion | |
| A restarted node that serves need not carry anything for 10 s | no gap: the promises give it 10 s, and say that reachability follows from the faults alone | Counting it from its first serving added 5 of 3,000, all `late_withdrawals`. Not adopted |

### Requested corrections

| request | verdict | reason |
|---|---|---|
| A restarted node and a source stand for the earliest stay that explains what they hold | accepted | Without the excused location the sequence is a subsequence. A step back within one process is no longer excused. A source that never saw the middle of A→B→A is no source, because its log cannot show which A it holds. |
| A copy's transit includes injected delay, and a removed copy does not count | accepted | At most 250 ms more. An unpermitted removal counts at its own node. |
| A kept disk, or a starting reflector, may show an isolated route's location late | accepted | The same conditions as for a paused reflector's socket. |
| The withdrawal of a later stay explains a reflector's removal | accepted | A removal names no rack. Only a later stay's withdrawal, by a connected switch and before the removal, counts. |
| The initial location on an old disk is no appearance of an isolated route | found by the reviewer: seeds 2199 and 3426 of `--focus recovery` | The disk predates the route. With an empty disk it still counts. |
| A switch without a rack is no relay and does not count towards a switch's reach | accepted | No route names it, so it has no tunnels. |
| A restarted switch without a table does not count towards a sibling's reach | accepted | The promises give it 10 s. |
| A cut-off ingress need not forward the broadcasts of a tenant segment that it never imported | narrowed, and counted | Promise 5 does not outrank promise 1, as the request said, but it asks a cut-off switch only for last known paths. It is not exempt if another of its racks, or `import: all`, gave it the tenant segment. |
| A flow is exempt if the rack prefers an impaired link to a switch that has no tunnel but shares the destination rack (seeds 138828 and 146686 at 64697b7) | refused | The flow has a surviving path, and a design could use it. That this design would be worse for other flows makes it a trade-off, to be listed as a known violation. |
| A join is timed from the move only while the switch is reachable from that rack | accepted | The deadline starts again when a path returns. The join's own second stays unconditional. |
| The LAG may prefer a better connected switch during its 10 s after a restart | accepted | The 10 s allow a node to be late, and do not forbid it to serve. The same choice is required afterwards. |
| A lagging reflector may get an earlier, connected advertisement of the isolated route's rack | accepted | Only if its own log shows it behind that advertisement. |
| The 2 ms excuse also covers a claim of the short stay that the VM confirms after its return | narrowed | The log cannot show which visit a location stands for. As proposed it had no time limit; the return must now be within 1 s. |
| A removal is not the deletion if a switch had timed the address out before | accepted | The switch applies true changes in order. As proposed it scanned the rack's logs for each deletion on each switch, so advertisements are now indexed by VM. |
| A kept disk does not stand for the changes of its last second | accepted | The same rule as for a copy on a disk. Its recursion was exponential in a reflector's restarts, and is linear now. |
| A switch logs a confirmation when it repeats an abandoned timeout | accepted | It probes again after the reconnection, which is the check that the promise asks for. |
| A dead end stays exempt when its link also loses packets | narrowed | The LAG may still choose that link: 10 BFD packets do not reveal 6% to 20% loss. As proposed it also erased the link's delay. |
| A confirmation made while cut off does not end the split-rack exemption | accepted | Promise 5 forbids advertising it unchecked, and outranks promise 3. |
| The LAG cannot avoid a switch whose reflector restarted less than 10 s ago | accepted | That reflector may already serve. |
| A switch that was away for `tombstone_retention` is no copy until it is served again | narrowed | No design with bounded tombstones can tell its live addresses from deleted ones. But a switch of the VM's own rack can probe, so it still counts, and the exemption ends 10 s after the return. |
| The acknowledgement of an earlier stay is not that of a return which nobody advertised | accepted | The VM left before a probe could confirm it. The test now runs only for a superseded move, because it scans all of the VM's stays. |
| An old disk may lack initial addresses | accepted: the reviewer's own rule was wrong | The lab copies a disk while a few records may be uncommitted. The restart's log must now show the address. |
| A heavily impaired peer may still answer a dead end's echoes | accepted | The switch then cannot know that it is worse connected. Total loss still counts as no tunnel. |
| Injected loss of up to 5% can drop both broadcasts that a rack gets in 1 s | narrowed, and counted | Nothing retransmits a broadcast. Only 3 in a row are exempt, and probe flows not at all. |
| An appearance may belong to the same route sent again in a later, undetected isolation | accepted | That later route is exempt by the existing rule, and a reflector's log cannot tell the two apart. |
| An excused location from an old disk may time out in its own rack | accepted, and counted | Only while no reachable node has the newer location, or if a later stay in that rack has timed out too. |

### Does the corrected checker still find the old defects?

The nodes of 64697b7 ran the seeds of `fault-campaign.md` twice: with their own checker, and with the corrected one.

| counter | seeds that fail with the old checker | of those, with the new one | no longer failing |
|---|---|---|---|
| `late_moves` | 105 | 96 | a join into an unattached rack: 118943, 129909, 150796, 173385, 196979. A split rack with a restarted node: 104099, 147105, 151019, 193489 |
| `late_withdrawals` | 39 | 39 | |
| `late_failovers` | 42 | 41 | a sibling that reaches only switches without a table: 145125 |
| `late_broadcasts` | 6 | 4 | the same seed, and a tenant segment never imported: 108375 |
| `final_mismatches` | 38 | 38 | |
| `stale_overrides` | 16 | 9 | an old disk matched to a later stay: 100179, 131614, 136123, 136971, 160875, 167491, 185375 |
| `lost_addresses` | 3 | 2 | the same: 128119 |
| `isolated_advertisements` | 10 | 6 | a disk or a starting reflector: 114906, 173742. A later stay's withdrawal: 152595, 172383 |
| `isolated_drops` | 7 | 7 | |

Each seed that no longer fails belongs to an accepted correction above. So part of the fall in failing seeds is due to the checker, not the nodes.

## Third review

By a reviewer that wrote neither the nodes nor the checker. The second reviewer had written its own corrections, so nobody else had read them.

### Changes of the checker and the fault tests since 64697b7

| change | verdict | evidence and action |
|---|---|---|
| The 2 ms excuse covers a return within 1 s | narrowed | With true racks A, B (1 ms later), C, A, it excused a switch that held C, A, B: there B overrides C, which is 100 ms newer. The switch must now have held no later location in between |
| A killed reflector's disk explains an isolated route's location | narrowed | It applied even if another reflector got the route before that disk was read. It now applies from the restart |
| `drawTwoClasses` lost its delay steps (0cfbe6c) | restored | The promises apply at those delays. The test's 12 seeds pass; 2 of 400 fail with `late_failovers` (37, 325) |
| The emulated TCP drops the unacknowledged bytes of a closed, dialed connection | kept | The driver sets a zero linger time on those. The black-box run below confirms it on the kernel's TCP |
| Three rewrites of the test of a sibling's unseen claim | kept | They force the order of numbers that the first version left to chance |
| `dad_transmits` in the multicast test | kept | The assertions are unchanged, and its author reproduced the loss on a plain veth pair |
| The other corrections in "Requested corrections" | kept | Read against the promises. Those that stay looser are listed below |
| 8141fed keeps a probe's number if a sibling's relay predates it by 20 ms | kept | It trusts the sibling's clock to 20 ms, which `docs/guarantees.md` lists as a limit. 400 seeds of racing unmanaged moves with jitter, a split mesh and a reflector restarted 80 ms behind had no violation, with or without it. That does not exclude a failure |

Each narrowing has a history on which the old checker was silent.

### Black-box check

The earlier checks read the lab's histories. This one shares no code with the project and uses no fault hook.
Commit 4460e99 has it in `journal/independent-check/`, with the scenarios and the generator below.
It deploys 4 reflectors, 8 switches and 8 rack processes with `evpn deploy render` and TLS, each in its own network namespace behind one router.
Partitions are blackhole rules on that router, so TCP is the kernel's. The guests are raw sockets on 24 TAP devices, in two tenant segments with the same MACs and IPs.
The load is 12,000 idle VMs, about 110 migrations/s through the admin API, 48 unicast flows at 100 packets/s, 4 broadcast flows, and two virtual IPs that change owner.

| promise | record |
|---|---|
| No loop, duplicate, echo or tenant leak | every datagram on the router, and every frame at a guest |
| Gaps below 500 ms and 1 s; nothing sent to a dead attachment | the same |
| Moves within 1 s and in order; no lost address; convergence | each node's table, read every 40 ms. Shorter errors can be missed |
| Nothing advertised while cut off | the reflectors' tables while all switches of a rack are cut off: both ways, and each one way |
| Drains, `restart --all`, `config apply` (a link and a reflector added and removed), suspended sessions and reflector failures lose no unicast packet | every packet of the stationary flows |
| Path search | flows with all direct tunnels between two racks cut, and with a switch paused while no reflector runs |
| ARP and neighbor discovery give the present owner | every answer, from 1 s after a change |
| TLS | no BGP marker in any TCP segment |

Four runs before the last fixes had 1.7 million packets and 36,735 moves. They found no loop, duplicate, echo, leak, late move, lost address or isolated advertisement, and no loss during maintenance.

| finding | outcome |
|---|---|
| After all nodes were killed 12 ms after a move, 7 switches held the previous rack | excused: no node had kept the newer location |
| A resumed switch answered 4 buffered requests with the former owner of a virtual IP | as documented: in the three timed cases it announced the right owner 13 to 19 ms later |
| In a trial with a host load average of 242, unicast gaps reached 591 ms | overload: see below |

### Unseen scenarios

Twelve scenarios of 2 to 150 switches were written from the lab's interface alone, and 60 small ones tested unusual keys and targets.
A generator of its own drew 1,199 long scenarios for the simulator (20 to 40 s, faults up to 15 s), because the default 3 to 6 s end inside a restarted node's 10 s.

Sixteen more from that generator ran as real processes, with up to 42 switches, 400 moves/s and 5 to 8 faults, and all passed.

Other work overloaded the machine, and 8 of the 12 failed at load averages of 97 to 350. A wrong guess: `nice` would separate the two.
With `sched_autogroup_enabled` it has no effect between sessions. Later runs gave the lab's own session a high weight and a private `/proc/loadavg`; each of the 8 has passed in that way or on a quieter machine.
The sixteen ran that way too.

| finding | evidence |
|---|---|
| Aging stopped while the host's run queue was long, whoever caused it | 9,400 `final_mismatches` on 16 switches with a `/proc/loadavg` that showed 160 runnable threads, and none without |
| On such a host a slow startup was reported as no progress | 48 switches with a rack of 20,000 VMs, exit status 2 |
| A starved switch detects its isolation after more than 500 ms | 40 `isolated_advertisements` and 21 `isolated_drops` in one run at a load average of 167 to 270 |
| A partition whose `from` lay inside its `target` was skipped | a rack's switches from each other: 0 faults, exit status 0 |
| A VM that returned to a rack for 0.5 ms timed out there early | 1 of the 1,199 |
| Arrivals announced only to cut-off switches were not announced again after 5 s | 1 of the 1,199 |

### Corrections requested in the third review

| request | verdict | reason |
|---|---|---|
| A location from before a deletion is no copy of the address that was created afterwards | accepted | Every copy of the new address was lost, which the promises excuse |
| A reflector that lost its disk may get an isolated route's location from an earlier stay | narrowed | As proposed, any earlier advertisement of that rack excused it, even if no node held it any more. A switch must now hold it when the reflector starts |
| A flow to an unmanaged VM is timed from when its announcement can no longer be missed | narrowed | As proposed the exemption outlasted that of the move, which ends once a joined sibling has confirmed it. Both now use one rule |
| A flow's deadline starts again when its cut-off ingress stops | accepted | The flow had no path that promise 5 lets it use until then |
| Loss on the far link of a split rack does not end a move's exemption | accepted | The LAG may keep that link, as for a dead end |
| The same for a VM that has not moved, while a restarted ingress has no last known path | accepted | The existing rule exempted that state, but not its first 500 ms |

On 2,000 seeds of `--focus split` from 700001, the nodes of 2b84caf fail 4 with their own checker and 3 with the corrected one.
The difference is seed 700523, a `late_broadcasts`.

### Where the checker is still looser than the promises

The promises excuse three things. These rules excuse more. Each is in `docs/checker.md`.

| rule | could a design avoid it? |
|---|---|
| A hop with over 125 ms of delay or 5% of loss is no path, also for the 1 s deadline | in part: the limits are a choice |
| A flow that needs two relays, or a relay without a rack, has no path | yes, with more redirections |
| A flow is exempt if the LAG may choose a dead end or a cut-off ingress, although a sibling has a path | only with a rack that knows destinations |
| An unmanaged move, and flows to that VM, are exempt if the announcement may go beyond a partition | only with a rack that announces on every link |
| A deleted unmanaged VM may stay for 1.5 × `address_timeout` + 2 s | the half timeout and the 2 s, yes |
| A live VM's address may time out in its former rack | no, while its new rack is unreachable |
| A copy beyond a partition, on a switch that was away for `tombstone_retention`, or on an old disk if the VM ever moves, does not count | the last two, in part |
| A switch has 500 ms to notice an isolation. Its routes and removals in that time are exempt, and a shorter isolation is not checked | in part: detection takes about 150 ms |
| An isolated route is not counted if a reflector could have its location from elsewhere | yes, if the checker could read version numbers |
| The 2 ms excuse extends to a return within 1 s | the same |
| Three background broadcasts in a row may be lost to injected loss, and a cut-off ingress may drop those of a tenant segment that it never imported | only with retransmission; no |
| The final check is 10 s after a restart, not 5 s | it follows from a restarted node's 10 s |
| An address that timed out with permission has no deadline for its return, except convergence | yes |
| IP bindings and ARP answers are not checked | they are outside the promises; tests and the black-box check cover them |

One rule is stricter. If an address timed out with permission and its rack takes over 1 s to announce it again, a reflector that restarts from an old disk meanwhile counts it as lost.
That gave 4,029 `lost_addresses` in one overloaded run, and was left as it is.

### Repeat after the last fixes

Other campaigns shared the machine, with load averages of up to 359. Every run is listed. The black-box check always sees the real `/proc/loadavg`.

| commit | check | result |
|---|---|---|
| e70d698, before the last fixes | black box, all 26 steps | no finding; longest unicast gap 173 ms |
| b22a561 | 500 new long scenarios in the simulator, and the three that had failed | no violation. Of 900 at e70d698, one had a `late_broadcasts` under 10% loss; no fix was aimed at it |
| b22a561 | the 12 scenarios, with a high weight and a private `/proc/loadavg` | 10 pass. `d-all-reflectors`: 4 `late_failovers`. `i-150`: 24,940 `late_moves`, 220 other missed deadlines and 2,245 `final_mismatches`. The private file turns off the nodes' response to a real overload |
| d6561e8 | those two again, with neither | `d-all-reflectors` passes. `i-150`: 3 `late_moves`, the slowest 1,066 ms, at a load average of 85 to 181 |
| b22a561 | black box, all steps, high weight, load average 344 to 359 | 25 unicast gaps over 500 ms, the longest 943 ms, and 91 shorter delays or losses while all reflectors restarted. 3 previous racks after all nodes were killed during the move |
| d6561e8 | the same without the weight, load average 305 to 344 | gaps of up to 12.9 s, 424 samples with a late move, one `config apply` timed out, and a former owner of a virtual IP was corrected after up to 8.2 s |
| d6561e8 | black box, 5 steps, high weight, 25 runnable threads | no finding; longest unicast gap 155 ms |
| b22a561 | aging with a `/proc/loadavg` that shows 160 runnable threads | 500 `final_mismatches`, from 9,400: reduced, not removed |

No black-box run had a loop, duplicate, echo, leak, lost address, isolated advertisement or final mismatch. The overlapping partition is now applied.
The deadlines of the final commit were not measured on an idle machine with all steps, nor at 150 switches. The slow startup on a saturated host was not tested again.

### Repeat without other load

Commit f806142 ran each check once, one after the other, on 32 cores, with the default scheduling weight and the real `/proc/loadavg`.
This supplies the deadlines that the previous section left unmeasured. The load averages are those of the last minute, and were still decaying from earlier work: 2 threads were runnable before the first check, and 1 before the second.

| check | load average, start and end | result |
|---|---|---|
| black box, all 26 steps in one run: 827,400 packets and 18,281 moves | 55 and 14 | no finding. Longest gaps: unicast 160 ms, broadcast 142 ms, to a moving VM 311 ms. A table was at most 120 ms behind a move, and a dead attachment was used for at most 187 ms |
| `i-150`: 150 switches, 24 reflectors and 180,000 VMs | 12 and 11 | no violation and no false detection. Slowest move 212 ms, withdrawal 38 ms, unicast gap 135 ms, broadcast gap 142 ms |

The checker change "Judge no table that became complete after the final checkpoint" is accepted: it cannot make a failing run pass.
The parser ignores a router's records after its final checkpoint, so a later completion time comes only from a later start of serving. That router fails with the final mismatch "is not serving", or with "has no final checkpoint".
The changes dated after the checkpoint were already dropped, so the old `lost_addresses` count described a table without them, not the one that was served. A real loss in that table is not counted, and could not be distinguished before.
The change's test has 5 `lost_addresses` and 1 final mismatch with the old checker, and passes with the new one.

## Fourth review

By a reviewer that wrote no node, and no part of the checker before this section.

### The third reviewer's own narrowings

| narrowing | verdict | reason |
|---|---|---|
| The 2 ms excuse needs no later location in between | kept, and narrowed again | A location that is 2 ms newer makes the step back a real override. But the excuse also took a deletion for one of the two moves, so an address could return after it. The promises excuse only moves |
| A killed reflector's disk explains an isolated route from its restart | kept | No node can have the location from that disk earlier. Afterwards a log cannot tell the two sources apart |

### Rules that were looser than the promises

Each change has a history on which the old checker was silent.

| rule | now | why the promises require it |
|---|---|---|
| A flow was exempt if its rack *might* choose a dead end or a cut-off ingress | only while the rack really sends its packets there | The racks log the ingress of every packet. On another link the flow has a surviving path |
| A switch had 500 ms to notice an isolation, and a shorter one was not checked | until it has logged every session as down, and at most 500 ms | Promise 5 has no allowance. Only the time before the detection is unavoidable. A node's claim can only make this stricter |
| Routes of an undetected isolation, and removals before the detection, were not counted | counted | "Every exempted sample is counted by reason" |
| A loss of 1 was no isolation | it is one | The switch is cut off from all reflectors |
| An old disk was no copy of a VM that ever moves | it is one until the VM is deleted or has been away for `address_timeout` | Only the loss of every copy is excused |
| A `site_rtt` above 250 ms exempted every deadline between sites | it exempts nothing by itself | Reachability "follows from the injected faults alone" |

The first five found no new failure in the nodes of 90d6f8c, in 12,800 simulator seeds from 16,000,000 on (all six distributions) and, for the old disk, 5,000 of `--focus recovery`.
The first 2,000 of those seeds had only the first change. The 10 seeds that failed also fail with the old checker. The expected result was new `late_failovers`; that guess was wrong.

These stay as they are:

| rule | reason |
|---|---|
| 125 ms of injected delay and 5% of loss per hop | The promises say "well inside the deadline". An unmanaged move crosses four impaired hops, and six with a join, so 250 ms per hop would exceed 1 s in this architecture |
| Two relays | The promises do not define a surviving path, and EVPN tunnels have no relay at all. The gaps are counted |
| An announcement may go beyond a partition | The history has no record of an announcement's link. With one, the first row above would apply here too |
| 1.5 × `address_timeout` + 2 s for a deleted unmanaged VM | Promise 4 forbids a removal before a whole timeout of silence, so any design is late by its probe interval |
| The final check is 10 s after a restart | "A restarted node gets 10 s to catch up" |
| Locations that an isolated route shares with another source, and a return within 1 s | The checker may not read version numbers |
| No deadline for the return of a timed-out address | The promises give none, except through flows and convergence |

### Rules that were too strict

Another model reviewed and accepted both corrections.

| rule | evidence | correction |
|---|---|---|
| A working session over a `site_rtt` above 250 ms counted as an isolation | 116 violations of promise 5 with 280 ms and one site's reflector killed | the last row of the first table. That scenario now passes under 100 seeds |
| A complete table had to contain an address that had timed out with permission and was not announced again within 1 s | the 4,029 `lost_addresses` of the third review | It is required again from its next acknowledgement, as promise 4 says. The exemption is counted |

A mistake of the reviewer: commit 1c298f5 also reverted bf2c3f1, after a failed rebase. The next commit restored it two minutes later.

### Corrections requested in the fourth review

| request | verdict | reason |
|---|---|---|
| An old disk's initial location explains an isolated route in any reflector after that restart | narrowed | Peers copy it. As proposed it also explained a served table that went back from a later location, which only the isolated route can cause |
| A kept disk may hold any location of the last second before the kill | accepted | The disk was written before the route existed |
| The same route, sent again before the detection of a later isolation, may wait in a starting reflector | accepted | That route is exempt by the existing rule, and a log cannot tell the two apart |
| A one-way partition blocks a sender in both `target` and `from` only towards `from` | accepted | The old rule contradicted the definition of `one_way` |
| A restarted reflector leads to other copies only once it serves, or after 200 ms + 3 × `site_rtt` | accepted | Nobody can have connected to it earlier, and the promises give it 10 s. The checked node gains nothing for itself, because it serves when its table is judged |
| A dead end stays exempt when its link also has over 125 ms of delay | refused | A LAG cannot serve both this flow and those that only the slow link carries. But the promises count a flow with a surviving path, so this is a known violation, as in the second review |
| A route that was advertised after a restart has 1 s to reach the restarted node before it counts as a copy | narrowed | The promises give 1 s to `late_moves`, not to the order. After a restart of all nodes every VM is advertised again, so this would have excused almost any step back. Loss is a retransmission delay, though, so the rule applies while a hop has injected loss |
| The disk of a reflector that is killed after an isolated route was sent explains that location | accepted | Only if the reflector held it before the route existed |
| A connected switch's timeout of an earlier stay explains a reflector's removal | accepted | A removal names no rack. In seed 12112931 it followed that timeout by 0.4 ms, while the isolated switch was still partitioned |
| A route that reached a lagging reflector before the detection stays exempt when its peers copy it after the heal | accepted | That first arrival was exempt already. Judged from the code and its test: the scenario no longer failed at 4a24fb8 |

### Changes of fault tests that had landed without a review

| change | verdict | reason |
|---|---|---|
| An unmanaged VM announces up to 16 more times until it is probed, and the test of QEMU's five rounds expects that (a12e9e6) | refused, and reverted by its author | The lab's interface says five rounds, as stock hypervisors do. The fabric had passed because of a change of the workload |
| The simulator's saturated host excuses the four deadlines | kept | It applies only to scenarios with the new key `saturation`, and every wrong answer still counts |
| The rejoin test also kills the observer's sibling (e8c69cc) | kept | The assertions are unchanged. In all 8 failures of 29 script seeds the observer had no reason to join, and had held only right locations |
| The test of a brief return waits until the announcement has left (6c73abf) | kept | A VM that sends nothing during a 0.1 ms stay is silent, so promise 4 permits the timeout |
| A guard test runs with a complete mesh, because a switch may now create another rack's address while the mesh is incomplete (e548bb6) | kept | Promise 4 needs that copy, and a new test bounds it. It widens what a compromised switch can write; `docs/security.md` says so |

### New scenarios

Commit 105dd44 has the generator, the scenarios named here and the black-box harness in `journal/independent-check/`.
The generator uses only the lab's interface: 1 to 6 sites, loads of 8 to 25 s, and 1 to 6 faults of 50 ms to 12 s that often start within 200 ms of each other.
It draws every action and extra key, also impaired links and racks, total loss, and repetitions that overlap. It ran on the commit of the moment, from 0fec469 to 4a24fb8.

| where | runs | failed |
|---|---|---|
| simulator, `site_rtt` up to 100 ms | 7,524 | 8, of which 4 were the startup regression below |
| simulator, with 200 and 300 ms among the choices | 1,756 | 25: 21 at 300 ms, 1 at 200 ms and 3 below |
| real processes, 4 to 120 switches, load averages of 16 to 119 from other work | 30 | 2, with 3 and 4 `late_moves` |

None had a loop, duplicate, echo, leak, stale override, lost address or violation of promise 5. The last column is for the shrunk scenario at 4a24fb8.

| finding | scenario | outcome |
|---|---|---|
| On a host with a long run queue, one lost probe reply left a new VM unknown for 3.2 s | 16200004, real processes | fixed. A simulated run queue gave 13 `late_moves` before, and gives 0 |
| A new hold on returning switches also applied at startup, so 3 of 1,500 runs without any fault failed the first checkpoint | `startup` | a regression of c648eda, fixed: 0 of 1,500 |
| At a `site_rtt` of 300 ms, switches declared working tunnels down without a fault | 16110205 | passes. Of all 21 at 300 ms, 12 still miss a deadline, as does the one at 200 ms; none has a final mismatch any more |
| Late moves with about 100 ms of delay and light loss | 16100016, 16110671 | both pass, but 16110671 as drawn still has `late_moves` and `late_withdrawals` |
| A switch with one remote reflector, 50 ms of delay and 2% of loss suspended that session; moves took about 1.03 s | 16200010, real processes | not run again |
| A switch whose only reflector returns, 60 or 100 ms away, needs 504 to 553 ms for the first attachment record | 16100743, 16111287, 16130728 | open: `late_withdrawals` |
| A one-way data partition, and then 100 ms of delay on the rack's switches: a gap of 526 ms | 16111571 | open: `late_failovers` |
| After every node restarts during a control partition that splits a rack, one side does not learn unmanaged VMs until the partition ends | 16121223 | open: 112 `late_moves`, for up to 18 s |

The scripted simulator tests ran with `-script-seed` 2 to 60 at 6c73abf. Two seeds exceeded the limit on a duplicate address's changes by one (none at 90d6f8c).
Two failed tests of ARP suppression (three at 90d6f8c). Neither cause was found.

### Black-box check

The harness and its list of promises are those of the third review. Five steps are new:

| step | promise |
|---|---|
| Every switch is cut off from all reflectors for 100, 170, 250 and 400 ms | no packet is lost |
| Two links flap six times, for 220 ms each | gaps below 500 ms, no duplicate |
| Each reflector in turn restarts with an empty disk, without waiting for the last | no lost address, no lost packet |
| Two reflectors restart empty, then two switches, then the other reflectors with old disks | no lost address, no older location |
| A link fails while no switch has a reflector | gaps below 500 ms, nothing advertised |

Seven rehearsals shared the machine with other work.

| commit | steps | load average at the end | findings |
|---|---|---|---|
| between 0fec469 and 8a5d296 | 13, 6 and the 5 new ones | 68, 62, 40 | none |
| the same | 9, while four labs started | 93 | 39 losses or delays of over 100 ms, all in one step. That step had none in the run of 6 |
| 4915b38 | 13 and 10 | 11, 111 | none |
| cc43b93 | 9, beside a simulator campaign | 97 | 16 gaps of over 500 ms and 301 packets to a dead attachment in the step that kills every node, and 192 losses or delays during maintenance |

The harness dates all kills of a step from the first, and that host was slow to deliver them, which probably explains the 301. No rehearsal had a wrong answer.

### Repeat after the last fixes

All of these ran at d55737c, on 32 cores. Every run is listed.

| check | load average, start and end | result |
|---|---|---|
| black box, all 32 steps in one run, alone: 1,037,448 packets, 23,039 moves and 59,624 table samples | 0.3 and 9 | no finding |
| `islands` and 16200010, in four concurrent labs | 8 and 90 | pass |
| `rolling`, 120 switches, in the same four | 8 and 86 | 2 `late_failovers` (603 and 654 ms), 1 `late_moves`, 93 false detections |
| 16171854 shrunk, 12 switches, in the same four | 8 and 81 | 1 `late_broadcasts`, as in the simulator: see below |
| `evacuation` and `detached`, 120 switches each, concurrent | 86 and 115 | the first passes. In the second, a rack of 20,000 VMs got its first broadcast 1,022 ms after its links returned |
| `rolling` and `detached` again, each alone | 13 and 12; 13 and 10 | pass. This does not cancel the failures: a busy host misses deadlines |
| 1,568 new simulator scenarios | | 2 fail: `late_moves` with 100 ms and 2% loss on every node (16180211), and a gap of 580 ms with overlapping link delays (16180247) |

| promise | black-box record |
|---|---|
| No loop, duplicate, echo or tenant leak | none |
| Broadcast gaps below 1 s | at most 173 ms |
| Unicast gaps below 500 ms | at most 184 ms; 239 ms to a moving VM |
| Nothing is sent to a dead attachment after 500 ms | at most 194 ms after the injection |
| Moves within 1 s, in order | a table was at most 120 ms behind, and none went back |
| No lost address; convergence | none lost, and every final table is right |
| A cut-off switch forwards and advertises nothing | no packet lost and no route seen |
| Maintenance and reflector failures lose no unicast packet | none lost |
| ARP and neighbor discovery give the present owner; TLS | no wrong answer, and no plaintext |

Gaps while no path exists, and moves during a cut of the control plane, are not timed. The black box injects no delay or random loss.

**The promises are not kept under every fault.** The five open simulator scenarios above still fail at d55737c, and so does this one, which 2,158 scenarios at 75736df found.
A rack gets no broadcast for 1.5 s although a path works. It fails under 28 of 100 seeds (25 at 90d6f8c), and on real processes. The cause was not found.

```yaml
seed: 16171854
topology: {sites: 3, reflectors_per_site: 1, switches: 12, racks: 6, links_per_rack: [2, 2], segments: 1, vms: 1500, segment_size_zipf: 0.8, site_rtt: 20ms}
load: {duration: 25s, move_zipf: 0.8, cross_site_moves: 0.5, racing_moves: 0.05, broadcast_pps: 2}
faults:
  - {at: 2.747s, action: drain, target: {role: switch, site: 1, count: 1}, for: 3s}
  - {at: 5.147s, action: partition, target: {role: any, site: 0}, from: {role: any, count: 3}, for: 12s}
```
