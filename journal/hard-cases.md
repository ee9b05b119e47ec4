# Hard cases

`docs/testing.md` maps each case to its test. Every test passed under its first seed, so that says little.
The defects below came from running each scenario under 100 seeds, each script under 60, and from the
baseline runs of `mechanism-ablations.md`. The 18 scenarios of `testdata/hard` had no violation (100
seeds each, 8 for the evacuation).

## Defects

| found by | defect | fix |
|---|---|---|
| `TestMoveDuringSimultaneousRestarts`, 24 of 60 seeds | A catching-up reflector passed a move only to the peers that were connected at that instant. Later ones got it by digests, after the 1.4 s grace period that a dead switch makes run in full. The checker allows a restarted reflector 10 s, so no random seed could show this. | A catch-up keeps its first 4,096 changes for each new session. 0 of 60, with 15 redial phases each. |
| `ablations/resync-under-moves.yaml`, then with 200,000 VMs, 2 of 8 seeds, moves of up to 3.4 s | A switch wrote its whole upload into the session at once, ahead of later moves. On failover to another site that is about 50,000 records. Only the reflector's direction had a window. | Uploads have the same 128 KiB window. 0 of 8 with a first version of it, and 0 of 8 with 60,000 VMs after it was merged with the paced upload. `TestUploadDelaysNoMove` fails without it. |
| `ablations/racing-moves.yaml`, 1 of 100 | An unmanaged VM went A, B, A across a partition within 100 ms. All rounds of the second announcement fell within 1 s of A's record, and passed for repeats. B's claim won for 2 ms at the heal. | While the mesh is incomplete and some switch is unreachable, an announcement renumbers a record older than 600 ms, which the last round always is. |
| `ablations/partition-aging.yaml`, 1 of 100 | The same for a VM that was deleted beyond the partition and booted in the rack of its old record: only RARP counted as a return. | The same rule covers gratuitous ARP. 0 of 500. |
| `TestSwitchCannotWriteAnotherRacksRoutes` | A refused attachment was not counted. | It counts in `refused_routes`. |
| a profile of the simulator | A connection copied its whole backlog per write, which is quadratic with a 1 KiB buffer. Eight seeds took 202 s. | It advances the slice. |

Renumbering on every incomplete mesh was rejected without a run: one dead reflector makes the mesh
incomplete, and each unmanaged move would then be advertised twice.

## A store lost while running

The reflector used to exit, although its memory was intact. Now the store sets the database aside at the
next batch with `Clear`, and the reflector marks its whole table dirty. Two details matter. A barrier that
was already stored locally, and waited only for its replica, must wait for the end of the rewrite. And the
metadata stays zero until the last batch, so that a crash in the middle looks like an unfinished catch-up.

## Wrong guesses

- The first bound for a duplicate MAC, 30 changes in 20 s, was a guess, and managed VMs made up to 33.
  The backoff is per switch, not per rack, and each of four switches may reclaim 9 times in 20 s. The test
  now has that derived bound, and a second one for the steady state: one reclaim per switch and 8 s.
- Stalling a client in the middle of its OPEN exchange resets that session, as it should.

## Cost per route

Bytes that all eight processes read per created route: 1,050 at 10,000 MACs, 1,026 at 100,000, and 1,053
for one MAC in 9,000 tenant segments.

## Open

`racing-moves.yaml` has `stale_overrides` in 6 of 500 seeds (90, 231, 345, 357, 370, 484), and had 9 before
these fixes. In the three that were read, moves 7 to 10 ms apart were misordered between sites with a round
trip of 20 ms, in the first 3 s after the fabric started. Seed 345 needs no fault. The likely cause is that
the reflectors' clocks differ by up to half a round trip until the midpoint step is permitted.
