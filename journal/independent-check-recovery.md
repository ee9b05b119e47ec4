# Independent check of the new recovery

The reviewer wrote none of the recovery code. It used real processes, and a client of its own that imports no package of the project and reads no history.
The client is not in the repository. Other work kept the load average of the 32-core machine between 18 and 150.

## Promises

From the requirements, `README.md`, `docs/guarantees.md` and `docs/checker.md`.

| promise | how the client decides it |
|---|---|
| No duplicate, echo or tenant leak | numbered UDP unicasts and broadcasts every 10 ms between seven Linux guests. One has the same subnet in another tenant segment |
| No loop | only through the duplicates that it would cause |
| No unicast gap of 500 ms, and no broadcast gap of 1 s, while a path exists | the longest silence of each flow between guests that do not move. Next hops are not read |
| A move is known within 1 s | each switch's `/v1/addresses` against the client's own calls, for switches that the fault does not touch. Deadlines of joins are not checked |
| No older location after a newer one, and no deleted address returns, across restarts | each node's answers must be a subsequence of the VM's true racks |
| An acknowledged address stays; a restarted node catches up before it answers | a serving node must have each stay that `vm wait` reported `durable` before its start. Just before each fault, 12 VMs become durable and leave their racks, so that no rack can announce them again |
| A cut-off switch forwards, and advertises nothing new | the flows, and VMs that exist only while their rack's switches are cut off, which no table may ever have |
| Convergence after 5 s | every table, `evpn locate --all` for 60 VMs, and `durable` for each VM. The election is not read |

Not checked: third-party switches, standard speakers, security, the aging deadline, loss, delay, and the failure of a rack process.

## Method

12 switches, 4 reflectors in two sites and 3 rack processes with 12 racks run in one network namespace each. 336 VMs, half of them managed, change 100 times a second
with a Zipf distribution, and one guest migrates every 2.3 s. The client records each call and response, and reads every node's table about 10 times a second.

A run has 30 fault episodes in random order, each followed by at least 4.5 s without a fault:

- a switch is killed, paused, or cut off from its racks, from the fabric or from everything; a rack's switches are cut off from the reflectors, in one or both directions;
- one or all reflectors are paused, or killed and restarted with a kept, an old or an empty disk, alone or with a switch; a reflector, the mesh or a site is cut off;
- every switch and reflector is killed at once; nodes restart while another is paused or cut off;
- for 8 s or more, every reflector and four switches each suffer their own random series of these faults.

Some runs have only the last kind, or a `tombstone_retention` of 6 to 30 s.

Three mutants tested the client. It caught a store that loads nothing (25,714 wrong answers) and a duplicated broadcast (2,291). It **missed** a readiness tracker that always
reports completeness, in two runs, probably because a table of this size catches up between two reads. So this check says little about windows below 100 ms.

## Results

| | commits | episodes | VM changes | wrong answers | missed deadlines |
|---|---|---|---|---|---|
| first check | 892ea23 to b9e322a | 210 | over 200,000 | 0 | 3 |
| repetition | 42a7d81 | 60 | 49,594 | 0 | 0 |

- **Two of the misses were one defect, now fixed.** A rack's switches are cut off, all reflectors restart, and then another switch restarts. It gets the rack's addresses but no
  attachments, and dropped its unicast without searching for a relay. In four more runs each, the gap was 3.1 to 10.5 s before the fix, and at most 0.17 s after it.
  The test is `TestFrameForRackWithoutAttachmentsTakesARelay`. The path still needs one switch that has not restarted.
- The third was a gap of 0.52 s under overlapping faults, at a load average of 114. It was not explained. A later error of the client ended that run after 14 episodes.
- Excuse 1 applied once: every router was killed 10 to 40 ms after three changes that had not been acknowledged, and one switch went back on them.
- A guest that migrates can get a broadcast twice, presumably once in each rack. Promise 1 is per rack, and no guest that stayed in its rack got a duplicate.

In the repetition, the longest gap while a path existed was 0.39 s, and no untouched switch was seen more than 0.12 s behind a move.

## Random faults in the lab

`evpn lab chaos --seed N --switches 50 --duration 30s`, for the seeds 91001 to 91102 and 92001 to 92102, two at a time, each on the newest commit of its time.
183 of the 204 pass. These 21 fail, one of them with a wrong answer:

| commit | runs | failing seeds, with the count of `late_moves` unless another counter is named |
|---|---|---|
| dade799 | 38 | 91004* (863), 92011 (**6 `isolated_drops`**) |
| 892ea23 | 13 | 91022 (8), 91026* (797) |
| f709978 | 25 | 91032* (12), 92027* (13) |
| 5314e46 | 23 | 91050* (15), 92040* (31), 92043* (4 `late_withdrawals`) |
| d330c14 | 32 | 91051* (209), 91053 (1 `late_broadcasts`), 91057 (1), 92054* (21), 92060 (319) |
| b9e322a | 40 | 91080* (11), 92066* (15) |
| c850b80 | 17 | 91089* (329), 91090* (78), 92089* (25), 92090 (9 `late_withdrawals`) |
| 42a7d81 | 16 | 91101 (1, and 1 `late_failovers`) |

A seed with a star also misses deadlines in `evpn lab sim chaos-N.yaml` at 42a7d81, often with the same count, so the host's load is not its cause. 91101 was not simulated.

The first violation of nearly every run with `late_moves` is a join that completes late, or a restarted switch without a table, and those that were read coincide with restarts of reflectors.
The worst move took 21.8 s. In 92011, cut-off switches dropped frames for a switch with 550 ms of delay and 20% loss. That seed was not repeated on real processes, and the simulator never showed it.

## Second check: loading stores, long pauses and starting switches

Another reviewer, who wrote none of the product, extended the same client and checked the same promises. The whole fabric and the client shared 8 cores.

- **Stores:** most runs start with 1.8 or 4.5 million more addresses, written through the store package, in racks without switches. The larger store takes about 0.9 s to load.
  Each read of a node that must hold them also samples two. Some runs have `import: all`.
- **Kills during the load:** one or all reflectors restart with a kept, old, empty or corrupt store, and are killed three more times, 0.1 to 1 s after each start. In the final series, 23 of 27 such kills came before the reflector served.
- **Pauses** of 5 to 15 s, with a `tombstone_retention` of 6 s: one, three or all reflectors, a switch, a rack's switches, or a site.
- **Restarts** of a rack's switches, a site, and all switches. Flows between the other racks keep their deadlines.
- **The only current copy** is cut off for 1.5 s while every other router restarts.
- Five VMs with a single stay are deleted in each episode, so no later stay can explain their return. A starting node is read every 10 ms.

| commit | episodes | VM changes | wrong answers | missed deadlines | longest unicast gap with a path | worst move |
|---|---|---|---|---|---|---|
| 644b317 | 48 | 54,101 | 0 | 0 | 0.19 s | 0.12 s |
| ef3fe6a | 48 | 46,525 | 0 | 0 | 0.19 s | 0.12 s |
| 4485a41 | 43 | over 35,678 | 0 | 0 | 0.18 s | 0.24 s |
| **39708ba**, the final series | 41 | 41,082 | 0 | 0 | 0.17 s | 0.07 s |
| 5ebc748, after one more fix | 6 | 5,371 | 0 | 0 | 0.04 s | 0.01 s |

One run at 4485a41 reached the client's limit of 88 s during its convergence check. A reflector with a corrupt large store took up to 5 s to serve, against about 1 s with an empty one; the cause was not examined.
The migrating guest again got some broadcasts twice. From ef3fe6a on the client requires a migration between the two copies, and there always was one.

Limits:

- With a `recovery_timeout` of 300 ms, shorter than the cut, the client reported 71,238 `stale_overrides` and 11,396 `lost_addresses`, so it sees an answer without the only copy.
  It **missed** two mutants: `IsComplete` always true, and a restore that drops the changes received during the load. Other mechanisms may hide both; that was not examined.
- It has no delay, loss or clock step, and only 12 switches. So it says nothing about the open scenarios in `journal/open`.
- The deadline of moves is not checked while every node is affected. A restarted rack's own flows must only resume by the end of the episode.

### Changed tests, from 6121bdd to 5ebc748

No existing scenario or seed changed. Apart from renames, moves and stricter cases:

| test | change | verdict |
|---|---|---|
| `rack.TestAnnouncementIsResentUntilItsOwnVerdict` | a faster schedule | still exact in both phases; the outputs from 2.1 to 5.1 s are not checked |
| `reflector.TestRackIndexFollowsItsTenantSegments` | no `addressCount` assertion | `TestAddressIndexAppliesBufferedChanges` catches two mutants of that count, but has one removal instead of 24,000 random steps |
| `sim/storage_test.go` | 10 s instead of 0 s for a restarted reflector's table | `checkDisks` reads every disk instead |
| the reflector's burst test | limit of 40 instead of 31, for 10 racks | `TestBurstOfOneTenantOrRackDelaysNoOther` keeps 31 |
| the held frames in `edge/paths_test.go` | waits 4.5 s instead of 2.5 s for the search to end | **looser**: it follows a timer that went from 1 to 2 s |
| `edge.TestIPv4OnlyVMsBuildNoIndex` | no binding task, instead of an unallocated map | **slightly looser** |
| `test.TestGuestWithoutIPIsLearnedFromAnyFrame` | waits for the location before it reads the record | one more wait, and one more case |
