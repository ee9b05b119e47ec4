# Wrong locations, lost addresses and isolated advertisements

## Problem

The fault campaign had 19 `stale_overrides`, 5 `lost_addresses` and 11 `isolated_advertisements` in 100,000 seeds. At that rate a clean
range of seeds shows nothing, so each cause got a generator (`internal/sim/focused_test.go`) or a script (`order_test.go`). The scripts for a timeout in an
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

## Open

Each was seen once. Seeds shift with any change of timing.

| generator | violation | cause |
|---|---|---|
| `--focus recovery`, 34255 | `lost_addresses` for about 25 ms | After the loss of every disk, the only copy is on a restarted switch whose first table is incomplete. It uploads nothing. |
| `--focus recovery`, 12 switches, 30128 | `lost_addresses` for 3 ms | Probably a join that races with the rack's new announcement, after the loss of every disk and switch. |
| the same, 30379 | `stale_overrides` | Probably a sibling's higher claim on a reflector that is still away. The hold on aging ends when the siblings are reachable. |
| the same, 30623 | `stale_overrides` | Probably a switch that missed a collection uploads its own rack's deleted address to a reflector that has discarded its table, and so sends no horizon. |
| `disk-loss`, 50532 | `lost_addresses` for 19 ms | Reflectors serve old disks, then hear of a collection and discard them before the restarted rack has announced its VM. |
| default, 1105542 | `lost_addresses` | Probably the checker. A restarted reflector beyond a partition removes the VM from a rack that it had left 5.4 s before, with a timeout of 3.3 s. |

That was the only one of these three counters in seeds 1,100,001 to 1,110,000, after the last fix.
