# What the simulator found

## Design

The only events are process wake-ups. A sender inserts its output into the receiver's queue with an
arrival time, so a polled BFD packet costs no event. A linear scan of the wake-up times replaces a heap.

The target was 20 ms of CPU per seed. The measured cost is 106 ms (`BenchmarkSeed`, 60 seeds), and the
profile is flat: checker 13%, garbage collection 12%, workload 12%, startup 10%. A run is mostly BFD
and 5 ms probe flows over 10 s to 20 s, including the settle time. Thinning the probes would make the
check weaker than the lab's, so the cost stays.

## Failure rate

| state | failing seeds |
|---|---|
| first run | 41 of 600 |
| after round 1 | 27 of 1,500 |
| after round 2 | 33 of 3,000 |
| after round 3 | 9 of 3,000, and 21 of 4,000 new ones |
| after round 4 | 17 of 4,000 new ones |
| after round 5 | 13 of 4,000 new ones (seeds 20,001 to 24,000) |
| round 6, first half | 5 of 2,000 (seeds 30,001 to 32,000, of which 7 failed before) |
| round 6, with a stricter checker and TCP model, before the 1 s delay of the horizon | 9 of 3,000 new ones (seeds 70,001 to 73,000) |
| after round 6 | 7 of 3,202 new ones (from seed 80,001), and after one more fix 9 of 3,000 (seeds 90,001 to 93,000) |
| after the last fix | 3 of 3,000 new ones (seeds 100,001 to 103,000) |

Each round changed several things at once, the checker included, so the table does not give the gain of one fix. The name in
each row below is the scenario in `internal/lab/sim/testdata`.

## Defects of the system

| round | scenario | cause | fix |
|---|---|---|---|
| 1 | `clock-step-after-start` | Without any fault, an older move won. The 8 fast clock requests were spent before the peer's clock was established, so reflectors differed by half a round trip for 16 s. | Count replies, not requests. A reflector is settled only with 8 samples. |
| 1 | `clock-step-unannounced` | A step below the round trip still intersects the old bounds, and gives a narrow, wrong estimate. | The `ClockStep` message. |
| 1 | `rejoin-from-stale-reflector` | Leaving a tenant segment forgets its versions, and a healed reflector answered the next join. | No leave while the mesh is incomplete. |
| 1 | `return-before-acknowledgement` | With a slow disk, a pending advertisement hid A→B→A. | A superseding record ends it and starts a probe. |
| 1 | `catch-up-after-pause`, `repeated-catch-up` | A resumed reflector waited 0.7 s to 1.4 s for absent peers. | 200 ms for a process that has served. |
| 1 | `drained-and-isolated-links` | All standby links were equal, so flows hashed to an isolated switch. | The BFD diagnostic gives the reason, and the rack ranks it. |
| 1 | `isolated-with-reflector`, `isolated-pair` | One answering witness, or having none, meant "not isolated". | A survey of 8 switches needs half of them. |
| 1 | `cut-off-ingress-broadcast` | The forwarder cannot redirect to the ingress, which had the only link. | A cut-off ingress delivers on its own link. |
| 1 | `retransmission-backoff` | Three TCP losses cost 1.4 s. | `TCP_THIN_LINEAR_TIMEOUTS`. The emulator follows it, and stops losing retransmissions when the fault ends. Not measured on a real lossy network. |
| 2 | `session-without-bfd`, `catch-up-waits-for-paused-switch` | Until BFD was up, a failed session lasted 2 s. | 300 ms of silence ends it. |
| 2 | `isolated-and-minority` | Wrong guess in round 1: when most switches fail, a healthy one looked as bad as an isolated one. | Separate ranks. |
| 2 | `sibling-in-other-component` | An announcement reaches one link only. | Relay it to siblings while the mesh is incomplete. |
| 2 | `return-to-old-record` | Old disks named the VM's present rack, so nothing outranked its interim rack. | A migration is announced as one until a link has a reflector. A first table waits 300 ms after a cold start. |
| 2 | `echo-reply-after-pause` | A reply that waited in a socket counted as proof and as round trip. | Discard replies older than 450 ms. |
| 2 | none (found by reading) | A switch that left a tenant segment dropped the only tombstones that could correct old disks. | No leave with a tombstone of its own racks. |
| 3 | `aging-counts-lost-probe` | The timeout counted from a probe whose reply was lost. | The first 500 ms or more do not count. |
| 3 | `learning-on-lossy-link` | A link flap ended learning for good. | The task waits for the link. The first version never resumed it: 353 of 3,500 seeds failed. |
| 3 | `tombstone-newer-than-old-disks` | A switch held a newer record than every reflector, for ever. | It returns the record, and a reflector accepts that for a known address. |
| 3 | `minority-without-reflector` | In an even split, both halves had one rank. | One more rank. |
| 3 | `bridge-between-components` | A move just before a partition was detected reached one side only. | A switch with reflectors on both sides passes on its racks' addresses. |
| 3 | `announcement-to-offline-switch` | A sibling's verdict ended the announcements. | The switch probes once it has a reflector. |
| 3 | `proof-outlives-switch` | An echo from before a kill kept the switch in use for 500 ms. | Becoming unreachable clears the proof. |
| 3 | `leave-before-partition-is-detected` | The round 1 rule had a window of one detection time. | A leave needs 300 ms without a change. |
| 3 | `first-table-from-stale-reflector` | A stale reflector served while a current one was catching up. | A switch without a table waits up to 2 s for it. |
| 4 | `resume-waits-for-restarted-peers` | A resumed reflector waited for the 1.4 s of restarted ones. | It waits only for peers that have their uploads. |
| 4 | `aging-waits-for-slow-disk` | A pending acknowledgement postponed aging. | Aging replaces the task. |
| 4 | `tombstone-of-unknown-address` | The round 3 correction ran only during a synchronization. | A tombstone is returned at any time. |
| 4 | `migration-announced-briefly`, `arrival-while-link-down` | One side of a partition missed the announcements. | All five rounds for a migration. A returning link repeats the arrivals that it missed. |
| 5 | `replay-into-joining-segment` | A replay's newer record was skipped as not imported. Its older one named a local rack, started a join and was applied. | A joining tenant segment takes nothing from a replay. |
| 5 | `nonce-reused-after-reconnection` | Probing restarted at round 0 with the same nonce, so a reply from a resumed sibling's socket took the new number. | A new nonce. |
| 5 | `site-reflectors-die-with-route` | A site's reflectors died with a route in flight to the others. | A switch that fails over to another site uploads its racks' addresses. |
| 6 | `copy-outside-the-rack`, `copy-after-loss-of-rack-switch`, `rejoin-from-old-disks` | Wrong guess: the reflectors served too early. In fact the surviving copy was on a switch of another rack, which never uploaded it. | A switch that no reflector serves uploads up to 16,384 other records. A digest pull from every switch would be exact; it was not built, and the bound was not measured at full size. |
| 6 | `collection-before-uploads` | Reflectors with old disks ran alone for a retention period, so the switches' tombstones were below the horizon. | No collection until every configured switch has uploaded. The same period now limits corrections of other racks. |
| 6 | `no-sweep-after-discarded-table` | Discarding a table reset the horizon, so a returning switch did not sweep. | The switch ignores `VerifiedAt` until there is a horizon again. |
| 6 | `old-disk-after-discarded-table` | That reset also let a second old disk be merged. | The mesh is sent the discarded horizon. |
| 6 | `collection-during-upload` | The horizon jumped when paused reflectors returned: between a Status and the upload that it filters, and probably with older versions still queued. | Collection waits for that upload, which alone did not fix the seed, and for 1 s. |
| 6 | none (seed 14 of the random test) | When a delay ends, old BFD packets make the link flap, and a cut-off switch dropped frames for it. | With no other path it delivers for 3 intervals after a failure. |
| 6 | `slow-link-returns`, `slow-link-before-measurement` | BFD detects only the step of a rising delay. | A Poll measures the round trip. Marking the link after 400 ms was too late, because the rack is Up one delay earlier: it now avoids the link until it is proven fast. |
| 6 | `link-failure-without-reflector`, `broadcast-without-reflector` | Only reflectors carried link state. | The `LinkDown` packet, as soft state. A record would never be undone without a reflector. |
| 6 | `resumed-reflector-lists-paused-switch` | New sessions got the reachable set from before the pause. | They wait 4 BFD intervals. |
| 6 | `route-in-paused-socket` | A resumed reflector read routes of a session that the switch had abandoned. | It closes that session after a stall of 8 intervals. |
| 6 | none (seed 11535, which still has a late move) | Every probe reply went to a sibling beyond a partition. | No aging on a standby link while a sibling is unreachable, or most tunnels have failed (`aging-without-tunnels`). |
| 6 | none (seed 20749; 40890 still fails at a reflector) | After A→B→A in an outage, B's tombstone overtook A's new route. | A switch defers it by 400 ms while it learns or synchronizes. A reflector does not. The first version also deferred in a first table, which served a stale location (`deferred-tombstone-in-first-table`, seed 80122). |
| 6 | `leave-while-rack-is-detached` | The rack returned when no reflector could answer a join. | No leave while the link is down. |
| 6 | none (seeds 20375, 21311, and a lab run) | An announcement, or a probe reply, reached only a switch that then failed or could not relay it. | The rack announces its last 64 arrivals again when a link fails. A switch probes by itself when it sees a sibling's retry. |

## Defects of the checker

Each of these makes the checker accept more.

| seeds | false violation | rule now |
|---|---|---|
| 99, 437, 1723 | A flow had a path only through a link that the LAG has no way to prefer. | A working link that leads nowhere exempts the flow, unless its switch is clearly worse connected than a sibling. |
| 4070 | The same for an unmanaged VM's announcement. | See `mayMissAnnouncement`. |
| 575, 842, 227 | A dead reflector's lack of an address counted as knowledge of a deletion, and a copy counted the instant it arrived. | A source must have held its table for `site_rtt` + 50 ms. |
| 2838 | A switch had to import a tenant segment for a location that no copy named. | The copy must name its rack. |
| 1303 | A deletion had to survive the loss of every disk and of its rack's switches. | The address may age out. |
| 1365 | Withdrawal by aging needed a confirmation. | A whole timeout after reconnection is the check. |
| 1043 | A route waited for a reflector that was paused a moment later. | The pause may start within the detection allowance. |
| 1223, 5254 | An empty or old disk counted as the appearance of a cut-off switch's route. | It must be a change, and new to the switch. |
| 1471 | A switch had to use a link that it last knew to be down. | The rule of flows applies. |

## Open

Seeds are those of `evpn lab sim --seed N`. Any change of a node's timing can change which seeds fail.
A cause marked "probably" was read from the shrunk faults and the timeline, not traced.

| seeds | violation | cause |
|---|---|---|
| 20173, 23687, 60129, 61583, 70332, 70722, 72096, 71854 | `late_withdrawals` | Probably: loss or a burst of delay stalls a reflector's TCP stream while its BFD stays up, so its old link-state record keeps a dead switch reachable. Closing sessions by BFD loss rate was not tried: an overloaded host shows the same gaps. |
| 40311, 60765, 62107, 62348, 70415, 72914 | `late_moves` | Probably the same stall, on the feed that carries a move or answers a join. |
| 11408, 11535, 31663, 40926, 42175, 61057, 61351, 70215 | `late_moves` | Probably: a partition splits a rack's switches, and the LAG sends an unmanaged VM's announcement to the side without a reflector. |
| 40890 | `lost_addresses` for 0.2 s | After A→B→A in an outage, B's timeout reaches a resumed reflector before A's switch has reconnected. |
| 62415 | `stale_overrides` for 36 ms | Probably: a switch rejoined a tenant segment from a reflector with an old disk, during a partition of the mesh. |
| 72594 | `lost_addresses` | Every reflector restarts with an old disk after a collection and discards it. One serves about 0.2 s before a surviving copy reaches it. |
| 72703 | `isolated_advertisements` | Probably: TCP delivers a route from before a partition after the switch has closed the session. A reset instead of a close would discard it. |
| 62106, 80798, 81467, 81675, 82491, 83023, 83107, 91363, 91416, 91570, 91595, 92026, 92082, 92437, 101434 | missed deadlines | Not analyzed. |
| 100179, 102046 | `stale_overrides` | A restarted switch serves an older location from a lagging reflector. Both shrunk scenarios also fail without round 6. In 102046 it lasts 3 ms: the switch restarts before a partition of the mesh is detected, and synchronizes with one side only. |
| 90840 | `isolated_advertisements` | Not traced. |

## After the campaign

A restarted switch now synchronizes with every serving reflector before its table takes effect. That fixes 102046. On seeds 300,001 to 304,000 it added one `late_moves` (302879), for 14 failures; a wrong
location matters more. In 100179 the switch was served the VM's initial rack from an old disk, which is excused, and the checker matched that to a later visit to the same rack.

Of the first nine `final_mismatches` seeds of the campaign, seven are deleted unmanaged VMs that have not aged out in time (two were withdrawn just after the check), one is a deletion lost with old disks (111393), and one a next hop
that stays unused (119855).
