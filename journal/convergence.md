# Convergence: the causes of `final_mismatches`

## Problem

40 of 100,000 simulator seeds ended with a wrong entry (`fault-campaign.md`). Each was shrunk and read. Two earlier readings
were wrong: 119855 is late aging, not an unused next hop, and the unused next hop is 121094.

| seeds | cause | fix |
|---|---|---|
| 32 | a deleted unmanaged VM aged out late | [aging](#aging) |
| 5: 111393, 122791, 159514, 181511, 191701 | every node that stored a managed VM's deletion restarted without it, while others kept the address | the rack repeats recent deletions when a link comes up |
| 129223 | a rack returned while its timeouts were being collected. Its switch had collected them and accepted the old numbers; nodes that still held the tombstones ignored the routes, and then collected | after 1 s without links, an unknown address makes the rack raise its number |
| 170799 | a sweep deleted a record, and the cache of applied changes dropped the same record when it returned | a sweep clears the cache |
| 121094 | a switch started with its wall clock 21 minutes ahead and numbered an attachment from it. After the reflectors restarted, its next incarnation never saw that number | only an established clock numbers attachments |

The 40 shrunk scenarios under 40 seeds each gave `final_mismatches` in 803 of 1,600 runs before, and in none after (808ba9f).
Running a shrunk scenario under other seeds is the cheapest way to make a class frequent.

## Aging

A probe's reply is hashed to any link that the rack sends on, and a sibling relays it. So a standby switch cannot tell silence from
a lost relay. The old rule ended the aging task whenever that was possible, and the next one started from zero. A partition of a
whole site, a pause of half the switches, or one step of the delay each cost another `address_timeout`.

| option | verdict |
|---|---|
| Count silence on a standby link if every sibling answers echoes | Not built. It fails when a partition splits a rack and all its switches are standby, as in 168113: none knows whose link the rack prefers |
| Every standby switch probes, and they exchange how long each has heard nothing | Not built. Exact, but needs a packet kind and per-sibling state in each task |
| Start the timeout anyway, and let a sibling that hears a reply advertise again | Not built. A sibling without reflectors cannot, and the error is a lost address |
| The rack marks the links that it does not send on | Chosen |

The last departs from the rule that a rack tells a switch nothing about its other links: the mark implies that a better link exists.
A real LAG reveals as much, by LACP's Distributing flag. The mark is used for aging only.

With it, silence is conclusive on an unmarked link and nowhere else. The timeout starts and ends on conclusive rounds, and keeps running
in between. Passes follow fabric time, so an address keeps its turn when its forwarder changes.

`--focus aging`, seeds 1 to 1,000: 23 seeds with `final_mismatches` before, none after. Three smaller restarts surfaced later:

| found by | cause | alone |
|---|---|---|
| `--focus recovery` 4554 | an unanswered learning task kept its address out of the passes for 1.8 s | saved scenario |
| `--focus extreme` 1435 | the first fix handed over only if the last two rounds were conclusive | 4 of 400 seeds of the shrunk scenario before, none after |
| a scenario with every key, 1 of 12 seeds | a session ended in the millisecond of a withdrawal, which was abandoned | scripted test |

## Found by wider scenarios

| found by | cause | fix |
|---|---|---|
| `--focus recovery`, 55 of 5,000 seeds with `lost_addresses` | Mostly my own change. The lab creates deleted VMs again elsewhere, and after the loss of every copy the repeated deletion arrived just before the new location | deletions are repeated after 2 s. With the next row, 3 of 5,000 |
| `--focus recovery` 4350, 4519 | an address survived only on a switch of another rack. No reflector had it, so its rack never aged it | `RangeSizes` |
| `--focus recovery` 9099 | a switch died while it learned a rack's bulk announcement, and only the last 64 arrivals were repeated | repeat all: 108 of 400 seeds of the shrunk scenario before, none after |
| a site restarts beyond a partition, 10 minutes ahead | at the heal a switch added the clock step to its uncertainty, and a claim waited that long | a step above 50 ms waits for the next sample: 2 of 150 seeds before, none after |
| all but one switch restart 1 h in the past | tombstones were collected although their numbers were above the horizon, which sweeps assume not to happen | collection needs both, and a reflector's clock advances to a horizon: 41 of 150 seeds before, none after |
| a changed schedule of the `disk-loss` test | empty reflectors that reached only each other served | they wait for a switch: 31 of 200 seeds before, none after |
| `--focus recovery` 32381, after racks stopped announcing every VM on a short flap | a switch restarted while its link was down for under 1 s, so the rack never saw AdminDown | a new BFD discriminator per start: 577 of 600 seeds before, none after |
| seed 420776 | 50% loss took all five rounds of a new VM, and the link failures between them restarted nothing | they restart the rounds: 3 of 600 seeds before, none after |
| `address_timeout: 500ms`, after the same change of the racks | a rack timed out within a flap of 700 ms, and announced nothing afterwards | an unattached rack times out after at least 1.5 s: 95 of 100 seeds before, none after |

For the address that only a switch holds, the first idea was that the reflector sends its digests back and the switch answers with the
buckets that differ. It was not built: a reflector that is ahead, as after a storm of creations, would be sent most of each
switch's table. After the merge the switch's keys include the reflector's, so a higher count in a bucket that was sent whole is exact.

Raising every managed VM's number after any long detachment would be simpler than asking only for unknown addresses. It was not built, because
a large rack that returns would send 10,000 changes to every switch.

## Open

- An unmanaged VM whose five rounds are all lost, with no link event afterwards, stays unknown until it sends a frame. Repeating until it is probed
  would fix that, but a stock hypervisor does not.
- If a whole component restarts with wrong wall clocks, its unmanaged moves are misordered against the other side's: 133 of 150 seeds
  of that scenario have `stale_overrides`. Tables still converge. No node of the component has a source of the old time. If one switch
  or reflector survives in it, 720 seeds of 12 such scenarios had none. Racks have since become that source (`clock-bounds.md`).
- A `site_rtt` of 250 ms works. At 280 ms sessions are unstable, and at 300 ms they never come up.
- With `address_timeout: 10s`, 100 switches, a 20,000-VM rack detached for 16 s and another evacuated during a 16 s partition, real processes had 3,702
  `late_moves` and no wrong answer. A few were arrivals in the detached rack, whose second round waited for the bulk announcement; that is fixed. The others followed
  the heal, in 1 of 4 simulated seeds too. Probably the addresses that had timed out on one side count as a storm of creations. That was not traced.

## Fresh seeds

| commit | seeds | `final_mismatches` | other failures |
|---|---|---|---|
| 4344231 | 430,001 to 435,000 | 0 | 1 `late_moves` |
| 1f8c9e2 | 440,001 to 455,000 | 0 | 2 `late_moves` |
| a517b33 | 460,001 to 465,000 | 0 | 1 `late_moves`, 1 `late_withdrawals` |
| 4344231, 1f8c9e2 | 10,000 of `--focus recovery` | 0 | none |
| 4344231, a517b33 | 7,000 of `--focus aging` | 0 | 9 seeds: 5 `late_moves`, 2 `isolated_advertisements`, 1 `isolated_drops`, 1 `late_withdrawals` |
| 4344231, a517b33 | 5,000 of `--focus extreme` | 0 | 4 `late_failovers` |
