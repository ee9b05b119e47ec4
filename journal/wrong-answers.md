# Wrong locations, lost addresses and isolated advertisements

## Problem

The fault campaign had 19 `stale_overrides`, 5 `lost_addresses` and 11 `isolated_advertisements` in 100,000 seeds. At that rate a clean
range of seeds shows nothing, so each cause got a generator (`internal/lab/sim/focused_test.go`) or a script (`order_test.go`). The scripts for a timeout in an
interim rack, a sibling's claim, a resumed switch, an empty reflector and a collected address were each seen to fail without their fix.

## Causes in the system

| cause | seeds of the campaign | fix |
|---|---|---|
| TCP delivered a route after the heal to a reflector that had been paused | 9 of the 11 isolated advertisements | A reset on close. A reflector refuses routes that may have waited 400 ms. |
| Two sites' clocks differed by a one-way delay until the midpoint was trusted | 106847, 118367, 194585 | A reflector reports its lag, and its switches add it to the number and the wait. |
| One side of a partition restarted, and had only wall clocks | 191555 | A provisional clock has 100 ms of uncertainty. |
| A switch left a tenant segment, and a lagging feed or an old disk answered its next join | 107595, 137167, 180410, 62415 | It keeps 16,384 records of left tenant segments. |
| One side of a partition completed a join | 302635 | A join is staged until every side has answered. |
| A sibling had claimed the address beyond a partition, with a higher number than the tombstone | 125607, 174963 | No timeout while the mesh is incomplete and a sibling is unreachable. |
| Reflectors with old disks advanced `VerifiedAt` alone | 150209 | Only a complete table advances it. |
| The interim rack's timeout arrived before the return was claimed | 130710, 40890 | Switches and reflectors defer it until the known rack has been reachable for 1.5 s. |
| A starting reflector ignored peers that were catching up, and got no copies from switches that others served | 141137, 151274, 72594 | It merges every connected peer, and asks for copies unless one is complete. |
| A number was taken on a relayed frame, after the VM had left | none; `return-during-retry` under other seeds | Only a frame on the own link, or a reply with the sibling's time of receipt, dates a number. |
| A site's reflectors failed with a move in flight, and its rack's switch restarted | 806363 of a later range | A switch that fails over returns its last 128 changes. Accepting them widens what a compromised switch can write. |
| After the loss of every disk, one side of the mesh served before the other | none; a scenario of 16 switches | A join waits up to 2 s for a reflector that is catching up. |
| A resumed switch timed out a rack that was attached again | none; a scenario of 16 switches | A stall restarts that timeout. |

## Each fix by itself

Failing seeds of one generator. Other changes landed between the rows.

| generator | change | failing |
|---|---|---|
| `partition-during-pause` | none | 468 of 1,000 |
| | reset on close | 1 of 600 |
| | sessions are suspended instead of closed (another change) | 11 of 2,000 |
| | routes of a long suspension are refused | 0 of 3,000 |
| `racing-moves` | none | 3 of 1,000 |
| | lag | 0 of 4,000 |
| `restart-during-partition` | none | 308 of 500 |
| | provisional clock | 7 of 500 |
| | confirmed only after 8 samples, and the checker's rule for kept disks | 1 of 2,000, an error of the checker |
| `timeouts-during-partition`, `lost_addresses` only | none | 4 of 1,000 |
| | deferral | 0 of 3,000 |
| `mesh-partition-disk-loss` | none | 59 of 600 |
| | a join waits for the other side | 1 of 1,500, whose old disk lacked an address that the checker expected on it |
| `return-during-retry` | none | 62 of 800 |
| | a relayed announcement dates no number | 6 of 800 |
| | a reply's number is backdated by 2 ms | 6 of 1,200 |
| | the relay carries the time of receipt | 2 of 1,200 |

One of those last two was an error of the checker. In the other, two switches with jittered clock samples took numbers about 1 ms apart.

## Causes in the checker

Eight stale overrides (100179, 112062, 131614, 136123, 136971, 160875, 167491, 185375) and one lost address (128119) matched the location from an old disk to a
later visit to that rack. 101439 ignored injected delay. In 114906 and 173742 the location reached the reflector legitimately. 112062 and 101439 were read from
their traces; the others were replayed on the old system with the corrected checker.

## Wrong guesses

- The deferral first covered every tombstone. A deletion then kept an older location past the deadline of the move before it, in 2 of 2,800 lossy seeds.
  The parity of the withdrawal time now marks a timeout, which needs no change of the table or the store.
- A replay sends the tombstone and then the interim rack's older record, which ended the deferral. Records below a deferred tombstone are now ignored.
- Freezing `VerifiedAt` until the table was complete left it zero on a new disk, which was then discarded as too old. The first value is set as before.
- A complete peer may have been cut off when the restarted reflector acknowledged an address alone. So a switch that nobody serves still uploads unasked.

## Not built

- **A tombstone that outranks later claims of its own rack.** It would need no hold on aging, but a managed VM's numbers are not times, and its return would be withdrawn.
- **A probe every 2 ms during the wait.** It would prove presence on a slow link, at many probes per move, and would fail under loss.
- **A digest exchange with every switch before serving.** It would be exact where the copies are bounded, and would delay serving by a synchronization of each switch.

## Costs

A move that needs a lookup or a relay takes one more round trip to the rack. A probe that only looks for the VM no longer waits 5 ms.
Addresses of a rack do not age while both a reflector and one of its switches are away. None of this was measured at full size.

## Found later

| seed | cause | fix |
|---|---|---|
| 426199 | The backdating was itself a defect with one site, where a claim waited for nothing. | Every number is 2 ms older than its probe. That adds up to 2 ms to an unmanaged move in one site. |
| 422514 | In a one-way partition a switch kept a session whose BFD never came up. | The reflector refuses that session's copies too. The switch still counts itself online meanwhile. |
| 33195 (`--focus recovery`) | A reflector had acknowledged an address alone, restarted, and trusted a complete peer. | Its switches upload their copies unasked after a partition of the mesh. |

## Second pass

Commit 2b84caf had 4 wrong answers in 30,000 default seeds (from 2,000,001), and 4 in 16,000 seeds of the five `--focus` distributions. Each was shrunk, and
the shrunk scenario run under other seeds. "Before" and "after" count the failing seeds of that scenario. Several fixes were built together, so only
the scenario, not the build, is specific to a row.

| seed | cause | fix | before | after |
|---|---|---|---|---|
| 2016437, 2028967 | Switches bridged a partition of the mesh, and one side's reflector failed. Its moves were left on switches of other racks, and a restarted switch got the older location. | A switch that loses a side synchronizes with the others again. | 5 of 60 | 0 of 100 |
| 2026883, `split` 2302442 | A one-way partition began before a new session's BFD was up. The switch heard the reflector and counted itself online. | BFD must be up 400 ms after the peer's first packet, and the reflector counts the longer detection time. | 4 of 40 | 0 of 100 |
| 2027159, 2038531 | A switch that had missed a collection uploaded a deleted address of its rack to reflectors that had discarded their tables. | The Status carries the discarded horizon. The switch probes those VMs in place of uploading them. | 7 of 60, 7 of 50 | 0 of 100 each |
| `aging` 2202038 | A record that differed only in its MAC Mobility number restarted the timeout. | Only a claim from after the silence began restarts it. | 2 of 40 | 0 of 40 |
| `loss` 2400517 | A VM returned for 32 ms within a second of its last claim, which needs no new claim, and timed out 19 ms early. | The timeout starts at least 1.35 s after the record's number. | that seed; 0 of 40 others | passes |
| `extreme` 2502071 | A starting reflector took the midpoint of a one-way delay, then stepped back to the lower bound of a distant switch: 75 ms behind. | It keeps the best lower bound of all peers, and takes no midpoint from a switch of its site. | 35 of 40 | 0 of 40 |
| `recovery` 34255 | The only copy was in an incomplete first table. | Such a switch uploads copies too. | 37 of 40 | 0 of 40 |
| `disk-loss` 50532 | Reflectors served obsolete disks until the first switch told them of a collection. | A disk older than the retention waits for a switch. | 5 of 40 | 0 of 40 |
| `recovery` 30379, 3050542 | An absent reflector had the only copy of a higher claim of the same rack: from before a restart, or abandoned with a session. | The hold on timeouts lasts until the mesh is complete. | 1 of 40, and a script | 0 of 40, and the script passes |
| a scenario of 30 s | A VM returned for 0.5 ms. Only the sibling of the forwarder saw it. | After an unanswered probe the sibling relays a repeated announcement. | a script | passes |
| 7101303 | A rack was timed out after its links had returned, before BFD showed them. | 750 ms of margin. | a script | passes |
| `aging` 2211911 | With `import: all` and no table yet, a switch dropped what a suspended session delivered, for good. | The default subscription counts as a subscription. | 57 of 60 | 0 of 100 |
| 2080639 | A restarted switch joined while a reflector deferred a timeout, and got the kept location, older than the one it had held. | Deferred timeouts precede the records of a join. | that seed; 0 of 40 others | passes |

`recovery` 30128 and `loss` 10115 were errors of the checker (1c0af5b). `return-during-retry.yaml` had 0 of 400 failing seeds before any of these changes.
Seeds 1105542, 30623, 40369 and 60786 no longer failed, which shows little, because seeds shift with any change of timing.

### Wrong guesses

- For the one-way handshake, the reflector's detection time alone changed nothing (4 of 40). The switch resent the route on its next session.
- The first hold on timeouts required an unreachable sibling and an incomplete mesh at the same instant. 3050542 had them in succession.

### Options not built

- **Withdraw a late claim of the same rack on arrival,** if its number is older than the timeout. It would need no hold, but a managed VM that was created again has
  such a number while it is alive.
- **No timeouts at all while the mesh is incomplete.** It is exact, but one dead reflector would stop all aging. The hold stops it only for racks whose switch has restarted or lost its reflectors.
- **Return the last 128 changes when a side is lost.** It is cheaper than a synchronization, but covers a third of a second at the reference rate.
- **Translate one side's numbers by the clock step at the heal,** for a side that restarted wholly with wrong wall clocks. Records would need to name their clock, and to tell
  a time from a managed VM's counter.

## Third pass

The default distribution gave no wrong answer in its last 100,000 seeds, so I drew from others: three fault lists at once ("dense"), faults 2 to 5 times
as long ("long"), and 20,000 to 50,000 VMs. Writing a small scenario for a suspected cause was more productive than any of them. Three such scenarios failed in half or all of their seeds.
`clock-bounds.md` and `copies-from-switches.md` have the two largest changes.

| case | cause | fix | before | after |
|---|---|---|---|---|
| 801835 | A move survived only on switches that bridged a partition of the mesh. | While the mesh is incomplete, a switch returns its last 128 changes to each side that lacks them. | 18 of 151 | 0 of 151 |
| the same with more churn | The reflector refused a returned address that it did not know. | It accepts one that is numbered after the last collection. | 6 of 151 | 0 of 151 |
| `faults-during-first-sync` | A route that restored a lost address waited in paused reflectors, and its copy for the other site in a 200 ms batch. | No batching for 2 s after the first table. | 51 of 405 | 0 of 405 |
| `extreme` 14030307 | At a round trip of 150 ms, the distant reflector's handshake outlasted a restarted switch's wait of 300 ms. | 1.2 s, if it has accepted the connection and the mesh is incomplete. | that seed; 0 of 40 others | passes |
| a deleted address returns | Empty reflectors counted their tables as verified once they served, so a later report of a collection discarded nothing. | An incomplete table is verified only as far as its disk was. | a script | passes under 20 seeds |
| "long" 10500916 | Reflectors took each other's discarded horizon for a collection, so a returning switch swept its only copies. | That horizon is not inherited. | 18 of 61 | 0 of 61 |
| "long" 11700931 | A restarted switch bridged a partition, but returned no surplus before its first table. | It does. | 21 of 21 | 0 of 21 |
| "long" 11700210 | The timeout of an unattached rack did not wait for an absent reflector's higher claim. | It waits like the other timeout. | 8 of 21 | 0 of 21 |
| "dense" 11703176 | A restarted switch waited 2 s for a reflector that needed 2.7 s to catch up, and took an incomplete table. | 5 s if no complete table serves. That is still a timer. | 12 of 21 | 0 of 21 |
| 3118363 | Every node lost its table, and a route that was advertised afterwards waited for a retransmission. | The checker: under injected loss such a route has 1 s. | 43 and 161 of 301 | 0 of 301 each |

Seed 2210495 did not fail at cbcc8d3, nor in 151 seeds of its scenario. A rack now repeats an arrival that no probe has reached, which came with the fixes for saturated hosts.

For 3118363 I first changed the system: before its first table, a switch had each active feed flushed, and repeated that until the round trip was short. The two
scenarios then failed in 35 and 128 of 301 seeds, because most routes wait between reflectors, or the switch joins later. No design bounds a lossy hop by the
checker's 50 ms, so I removed it without committing it.

Nine `isolated_advertisements` and one `lost_addresses` were errors of the checker. It identifies a route by its rack, so it blamed an isolated route for the same
location from a disk or from another switch.

## Open

| case | violation | cause |
|---|---|---|
| 44,595 VMs, every node loses its table | `stale_overrides` for 10 ms | A rack announced the VM again, and the route took 104 ms through feeds that were synchronizing. The checker allows 90 ms. 1 of 3 seeds of that scenario still fail. |
| `open/brief-return-during-link-faults.yaml`, 1 of 21 | `lost_addresses` | An unmanaged VM returns for 0.9 s as its rack's link fails, and times out 2.8 s after that stay, with a timeout of 4.4 s. Not traced. |
| `open/sweep-races-restored-copy.yaml`, 2 of 21 | `stale_overrides` for 4 ms | After the loss of every disk, a switch removes a deleted address and gets it again before the rack repeats the deletion. Not traced. |
| `open/reflector-serves-before-copy.yaml`, 1 of 21 | `lost_addresses` for 2 ms | An empty reflector serves just before a switch's copy arrives, while partitions overlap. Not traced. |
| not reproduced | `stale_overrides`, `lost_addresses` | A switch returns only its last 128 changes per 100 ms, and not the records of a join. |
| not reproduced | `stale_overrides` | Incomplete reflectors restart again, with kept disks, between a switch that has missed a collection and one that knows of it. |

Where no running node knows of a collection, no design can tell a deleted address from the only copy of a live one. Consider a switch that has been away for longer than
the retention, and meets empty reflectors. In one history all reflectors were down meanwhile, and the address is live behind dead switches. In the other it was deleted
and collected, and every witness is unreachable. The switch and the reflectors get the same messages in both, and guarantee 4 requires them to keep it in the first.
