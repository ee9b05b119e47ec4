# Finding a path when the records are wrong

## Problem

In 100,000 simulator seeds, 45 had `late_failovers`, 8 `late_broadcasts` and 8 `isolated_drops`. 58 seeds were shrunk, and each packet of the
gap was followed through the history. 52 still failed at 64697b7. The classes overlap, so they are not counted.

| class | example | cause |
|---|---|---|
| blind detour | 147186, 180084 | Without a next hop the ingress sent to a sibling, which was behind the same partition. Nothing told it so |
| stale Down record | 196343, 107959 | The link had returned, the reflectors had not, and nothing tested a link recorded as down |
| stale Up record | 123006, 133351 | A restarted switch never advertised a link that did not come up, and restarted reflectors had no record for it to override |
| slow link | 171995, 159855 | The switch used its own link before it had measured it. Slow and drained links were both standby |
| false detection | 153779, 108621 | A rise in delay fails BFD and echoes. The frame was dropped although the path worked |
| one switch at a time | 137031, 190322 | Each dead tunnel of a rack cost its own detection time |

## Options

| option | result |
|---|---|
| Rotate frames over all switches when there is no next hop | Not built. It passes the checker, which needs one delivery per 500 ms, and loses most of the flow |
| Merge the link's record from the data plane | Not built. A switch without a table has no valid sequence number, and it says nothing about tunnels |
| Keep sending on the last path for a grace period | Not built. It risks `late_withdrawals`, and holding the frame covers the same cases |
| Ask the rack's switches, directly and through relays, and hold frames meanwhile | Built. It replaces the detour, the `LinkDown` notice and the wait for an echo, for unicast and broadcast alike |
| Ask relays in every search | Rejected by arithmetic: about 70 datagrams per cold packet while a site has no reflector. Relays are asked only for a new frame, after the direct requests have failed |
| Drop the per-tunnel proof of unreachable switches, and use searches alone | Rejected: a search is per rack and has a budget, while an echo rides on the frames |

## Results

`TestPathFaults`, seeds 1 to 500 of each class. The first step changed several things at once; its parts were not measured apart.

| class | before | search, hold, measuring every link, advertising a link that stays down | also timestamped link measurement |
|---|---|---|---|
| `partial-partition` | 28 | 0 | 0 |
| `slow-link` | 34 | 4 | 0 |
| `delay-step` | 131 | 0 | 0 |
| `restart-without-link` | 11 | 0 | 0 |
| `stale-records` | 0 | 0 | 0 |

`stale-records` never failed before either, so it shows nothing about that class; seeds 196343 and 107959 do.

Each later change came from one traced seed, and has no rate of its own.

| change | what was seen |
|---|---|
| A link is measured with a timestamp, not a BFD Poll | After a flap an old Final answered the new Poll, and a 1.1 s round trip passed as fast |
| A rack with no link up uses one on which it hears the switch | A 120 ms step took all links down for 225 ms, on top of the longer path |
| A failing survey alerts the siblings | The rack moved its flows to a sibling behind the same partition, which then started its own detection: 635 ms |
| A standby attachment beats a next hop that has missed an echo | Waiting for its reply cost 80 ms of a 505 ms gap |
| A held frame is looked up again | Its VM had moved meanwhile |
| A link with a round trip over 100 ms is standby | Flows returned to a switch with 232 ms of delay, which left no time for the next failure |
| Relays are asked at the first miss even if another switch has answered | That answer was from before the partition: 521 ms |
| Relays are a random sample | A run of consecutive switches can be of one site. Found by reading, after a 367 ms outage in a lab of 120 switches |
| A link that is unmeasured, or slow on an isolated switch, has the lowest rank at the rack | The rack left an isolated switch that shared the destination for 500 ms of delay: 11 and 31 of 40 seeds of two scenarios, then none |
| A link that was never measured is flapping only for 250 ms after it came up | Delayed BFD packets brought up a link that had been cut: `late_withdrawals` in 2 of 40 seeds, then none |
| A cut-off switch defers the input of a suspended session | A retransmission crossed a one-way partition and removed an address: 4 of 40 seeds, then none |
| After a long stall a reflector neither lists nor feeds a switch until BFD has tested it | One that was paused while catching up listed dead switches: 112 of 200 seeds, then none |
| Until a relay answers, frames take the last relay of any rack | A flow failed over to an ingress that needed a relay, at 80 ms between sites: 31 of 400 seeds of that scenario, then 12. Searching at once on every untested tunnel after any miss gave 26 alone and 10 in addition, and was dropped for its load |
| A switch that knows no other, behind an incomplete mesh, counts as isolated | It had restarted beside an empty reflector, and had no witness to ask: 2 of 60 seeds, then none |
| A reflector that has served does not wait for a suspended peer when it catches up again | It waited 2 s for a paused one: `late_withdrawals` in 2 of 100 seeds, then none |
| Every echo reply can lower the round trip estimate | A resumed switch's oldest reply had inflated it, which delayed the next detection: 5 of 40 seeds, then none |
| Only a survey's verdict waits for the run queue, not each of its four steps | At full size a rack left a switch without tunnels only after 566 ms. Not measured again at that size |

Wrong guess: a saved scenario that this work turned red (`return-during-retry`) looked like a clock error. The VM had left and returned while a probe was on a slow
link. It had failed under 5 of 60 seeds before, and failed under 7 of 200 after a RARP was made to restart the numbering.

## What still fails

At 1f8c9e2, seeds 8,000,001 to 8,030,000 had one `late_failovers` (the round trip estimate above, since fixed), no `late_broadcasts`, no `isolated_drops`, and two `late_withdrawals`.
In both of those, probably, BFD packets delayed by over 500 ms brought up a link that had just been cut in one direction. Counting a link as up only once it has returned a
`PathRequest` would end that. A new discriminator does instead (`slow-paths.md`).

At 80 ms between sites, a flow that fails over to an ingress that needs a relay can still miss the deadline (12 of 400 seeds of that scenario).

`two-classes` first included the delay step, and failed 10 of 2,000 seeds. Eight had 66 to 121 ms of delay on every hop or link and a second failure. At 112 ms, learning that a switch
is back takes 224 ms and delivering takes 224 ms more. The other two led to the standby rule above. The delay step was then taken out of that class, which passed 5,000 seeds.

One case remains by choice. A rack prefers a slow link of a connected switch to a switch without tunnels, which pauses the few flows that the latter could deliver on its own
links. The opposite order would drop everything else.

The checker was corrected in four points, each reviewed separately: a switch without a rack is no relay, a switch without a table is no witness, a switch that joins a tenant
segment while cut off knows none of its racks, and loss on a dead end does not end its exemption. An exemption for the case above was refused.

## Carrier loss

The outage after a carrier loss was 14 to 45 ms at full size, for a target of 25 ms. The protocol is not the cause. In the simulator, with 24 switches, 20 ms between sites
and 6 seeds, the outage was at most 10.7 ms, of which 5 ms are the probe interval. The five seeds without random loss delivered every unicast and broadcast.
Real processes on a busy host gave 16 to 19 ms with 120 switches.

What remains is probably the run queue: the withdrawal wakes all 1,500 switches at the moment at which the rack, the ingress and the egress need a core. That was not profiled.
The figures of 164 and 220 ms "during a switch's death" are probably the dead switch's own outage: the checker attributes a gap to every fault on either rack of the flow.
