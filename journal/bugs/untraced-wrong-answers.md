# Wrong answers of random seeds

Found by random simulation. The causes are from a build that logs the version of every advertisement and merge of one address; the checker's timelines have no versions.
73022459 is of the default distribution, and the others are `dense`. The scenarios are in `journal/open`.

| seed | scenario | cause | state |
|---|---|---|---|
| 72018462, 72001941 | `deletion-with-revision-1*` | [a deletion took the revision 1](deletion-takes-revision-1.md) | fixed |
| 72013296 | `deletion-lost-during-join` | [a lost deletion was confirmed](deletion-lost-during-join.md) | fixed |
| 72006855 | `held-recovery-leaves-link-unused` | no reflector ever served: the [hang of a held recovery](switch-restart-hangs-held-recovery.md) | fixed |
| 72008965 | `move-misordered-after-start-from-slow-switch` | [a start lag ended early](start-lag-ends-before-switches-follow.md) | fixed |
| 76002811 | `late-reports-of-one-way-link` | [late reports of a one-way link](cut-off-switch-sends-on-one-way-link.md) | fixed |
| 72008853 | `one-way-link-behind-long-outbound-delay` | the same, with 547 ms towards the rack | open |
| 73022459 | `heal-carries-only-an-open-exchange` | [K8](k08-recovery-skips-source-after-brief-heal.md), although a session was established | fixed |
| 72009774, 72018240 | `heal-of-11-ms-with-an-old-disk`, `heal-as-long-as-the-delay` | K8: a heal of 11 ms, and one of 249 ms on a path with 240 ms of delay | the scenario passes now |
| 72012477, 72018084, 82001560, 83004699 | `higher-number-*` | [an absent switch brings back a higher number](timeout-misses-number-on-absent-switch.md) | fixed |
| 72004844 | `join-precedes-own-deletion` | K7 and [K77](k77-restarted-switch-takes-older-location.md): after old disks, a join ends 12 ms before the switch's own route comes back | open |
| 72003459 | `source-skipped-during-own-isolation` | K77. Two reflectors skip every source while they are isolated, and after the heal do not wait again for a switch that has failed 1.8 s before. It stays absent beyond any wait | the scenario passes now |
| 72005100 | `timeout-arrives-after-rack-returns` | a timeout is only on a paused node, and old disks restore the address. The rack returns and keeps its version. The tombstone then removes the address for 0.4 ms | the scenario passes now |
| 72016142, 82000793 | `earlier-stay-from-paused-reflector` | K67: the record that arrives has the number of an earlier stay in that rack | false alarm |
| 72003184 | `acknowledged-stay-taken-for-disk-copy` | the acknowledgement is of an earlier stay in that rack, which has timed out. The disk was full or paused for all but 0.5 s of the later one | false alarm |
| 83000550 | `mesh-copy-taken-for-old-disk` | the old disk lacked the address, which its reflector got from the mesh afterwards | false alarm |
| 84006686 | `higher-number-precedes-timeout-in-mesh` | K14: the higher number reaches two reflectors 19 ms before the timeout, which the other two have applied | the scenario passes now |
| 84008051 | `earlier-location-after-timeout` | K77: old disks lose the last location, and a returning switch supplies an earlier one after the timeout | the scenario passes now |
| 84001558 | `bridged-copy-after-first-attempt` | [another reflector's switch was flushed too early](recovery-omits-copy-on-bridging-switch.md) | fixed |
| 84002630 | `new-history-hides-copy-of-returning-switch` | the only reflector loses its disk and skips six of seven switches. The rack has no link when they return, which fits [a new history](new-history-hides-withheld-copies.md) | the scenario passes now |
| 84005854 | `join-waits-for-second-recovery` | K8: a reflector with an old disk skips five sources, and a starting switch gets no import for one of its VMs. The reflector then recovers again, and the join waits 3 s for that | the scenario passes now |
| 84007543 | `heal-of-40-ms-through-a-switch` | K8: the only chain to the copy leads through another reflector and a switch, and lasts 40 ms | the scenario passes now |
| 91003049 | `chain-ends-before-the-skip` | K8, behind one-way partitions: a chain through a restarted switch to the copy lasts 0.3 s, and its reflector fails before the next | the scenario passes now |
| 91004106 | `switch-returns-before-its-reflector-pauses` | K8: a skipped switch returns to another reflector 50 ms before that pauses, and their lossy session delivers nothing. At 9e7446b and at 2c17641, 10 of 200 timing streams lose up to 6 addresses | the scenario passes now |
| 92002443 (`aging`) | `route-in-flight-at-detection` | K67: the route leaves 14 ms before its switch detects a one-way failure, which excuse 2 permits, and arrives 27 ms after that | false alarm |
| 82000133, 88000243, 84007015, 84007804 | `released-copy-for-its-source-rack` | [an egress returns a frame for its source rack](released-copy-for-its-source-rack.md) | fixed |
| 100009202 | `sweep-of-cut-off-switch`, in `internal/lab/sim/testdata` | [a switch sweeps while it is cut off](cut-off-switch-sweeps.md) | fixed |
| 100000975 | as 84002630 | a returning switch withholds its copy from a reflector that has lost its disk, and the rack has no link for 1.3 s | open |
| 100006426 | as 84002630 | every reflector loses its disk, and one skips three switches. Those return 6 ms later and withhold their copies, and the other reflectors do not wait for the rack beside a serving one | open |
| 100001741 | as 72004844 | after old disks, a join ends 0.6 ms before the switch's own deletion comes back | open |
| 100005415, 100012439 | as 84008051 | K77: old disks lose the last location, and a returning switch supplies an earlier one after the timeout | open |
| 100009427 | none | K77: every copy of a deleted unmanaged VM's last location is lost. Two reflectors with old disks later supply its first one to restarted switches | open |
| 100010459 | as 72009774 | K8: a heal of 16 ms, with a round trip of 80 ms | open |
| 100012797 | as 72005100 | a timeout is only on a partitioned reflector and switch when the rack returns. At the heal it removes the address for under 2 ms | open |
| 100003343 | `timed-out-location-taken-for-disk-copy` | a kept disk precedes the timeout of an earlier location, and counts as a copy although its reflector merges the tombstone 37 ms after its start. The later location is behind a partition throughout the recovery | false alarm |
| 100018818 | as 100003343 | the same with the reflector's own disk. The later location was never acknowledged, and every copy of it was lost | false alarm |
| 100006274 | as `discard-taken-for-isolated-deletion` | the removal is [a discard at a floor](checker-false-alarms-after-restarts.md). The route has reached no reflector | false alarm |
| 100016805 | as `unlogged-deletion-before-isolation-is-detected` | K67: the route leaves 41 ms before the detection and arrives through a one-way partition, which excuse 2 permits. The alarm is at its copy to a restarted reflector | false alarm |
| 100012397 | `closed-connection-acknowledges-keepalives` | [the emulator keeps a closed connection](closed-connection-acknowledges-keepalives.md), which delays a recovery by 6.4 s | error of the emulator |

`timeout-arrives-after-rack-returns` could be repaired by raising the revision of every VM after each outage of its rack. That is 20,000 routes for a rack after 1 s without links, and was not tried.

Three counts of expected failures rose with fixes, which shift every timing stream. A reviewer (a model) compared more streams before and after each:

| scenario | count | streams | failing | worst | verdict |
|---|---|---|---|---|---|
| `timeout-arrives-after-rack-returns` | 10 to 12 | 300 | 43, 33 | 12, 12 | a shift of timing |
| `deletion-with-revision-1` | 1 to 2 | 300 | 7, 9 | 2, 2 | a shift of timing |
| `join-precedes-own-deletion` | 15 to 19 | 1,000 | 520, 532 | 15, 20 | the same rate and mean; 5 streams above 15 are not traced |

Two of the fixed scenarios, 72013296 and 72006855, already passed 30 timing streams before they were traced. Only the commit at which they had failed showed that the first was still a bug.

`earlier-stay-from-reflector-copy.yaml` has `isolated_advertisements` in 13 of 1,000 timing streams. In stream 29 the route leaves 195 ms before the switch declares its session down. It is not traced.

The `dense` seeds 8810270, 8810111, 20001414, 20002266 and 41006041 failed at earlier commits, and have no saved scenario.

`test/blackbox` with seed 90813 counted 66 `lost_addresses`, 36 `isolated_drops` and 8 `wrong_states` on a saturated host, and none of those with idle cores.
Seed 9101, on four saturated cores, counted 25 `stale_overrides` and 2 `lost_addresses` after old disks and a restart of every node, 3 `final_mismatches` of one broadcast, and a frame and its released copy as one loop. Neither run is traced.

| build | first seed | seeds, and those with a wrong answer | `dense` seeds with missed deadlines |
|---|---|---|---|
| after the fix of the revision | 81000000 | `recovery`, `aging` 5,000 each, `saturation`, `timers`, `extreme` 3,000 each: 0 | |
| 012c370 | 82000000 | default 10,000, `recovery` 3,000: 0; `dense` 8,000: 4 | 250 |
| 2743c97 | 83000000 | default 6,000, `aging`, `recovery` 3,000 each: 0; `dense` 6,000: 2 | 189 |
| ecb45e3 | 84000000 | default 30,000, five focuses 5,000 each: 0; `dense` 10,000: 8 | 296 |

At 0195e3b, 8 of 10,000 `dense` seeds have a wrong answer. Each also has one at 9b0f4c1, and none was traced: `lost_addresses` 110000964, 110004647, 110007074; `stale_overrides` 110005236, 110008121, 110008239; `isolated_advertisements` 110000325, 110000499.

The README's rate is that of 9b0f4c1 and 0195e3b together, 22 in 30,000.

## At c604eac

| campaign | result |
|---|---|
| 4,000 default seeds from 531,000,000 | no wrong answer; 2 with late moves |
| 2,000 dense seeds from 530,000,000 | 1 wrong answer; 63 with missed deadlines only (3.2%) |
| 10,000 seeds of `TestLifecycleModel` from 7,300,000 | 2 fail |

The seeds of the simulator were [traced later](../asked-racks-and-dropped-copies.md).

- Dense seed 530001983 is `open/reflector-serves-without-copy-of-restarted-peer`. Dense seed 2096, from another run, is `open/deleted-address-returns-at-restarted-switch`. Both shrunk scenarios also fail at addb8939.
- Lifecycle seeds 7305073 and 7305439 both activate a port on a read-only disk, and then restart its process. In the first the port ends `superseded` although its guest runs; in the second a reflector goes back to that rack after a later move. They were not run at an earlier commit.
- `--focus on_demand --routing --seed 7700161` had `final_mismatches`, by an error of the checker.

## Saturated hosts, traced

Two runs of `test/blackbox` at once on 4 cores reproduce those counters: seeds 9101, 9602 twice, and 90813, at 864e439f. Alone on 4 cores, 9101 and 9602 had no violation.
The harness routes every packet itself, through a queue of 20,000 per node. Without a core, that underlay delays everything by seconds, which the checker does not know of. Links failed about 2,400 times in one run, and one switch had no working session for the last 60 s.

| counter | runs | what the records show |
|---|---|---|
| `isolated_drops` | 24 to 232 | 2,190 frames. For each, a link of the destination rack had failed BFD within 5 s before or 2 s after. For 92% the switch's last polled table had no next hop for that rack: false detections had withdrawn them all before the switch was cut off. So it forwarded on its last state, which had no path. The other 8% were not read one by one |
| `lost_addresses` | 0 to 13 | In the six that were listed, the process had never held the row. The one whose log was read had an earlier tombstone, and no session from before the acknowledgement until the end |
| `migration_losses` | 0 or 6 | The three that were listed were sent in the last 3 s of the run, when one hop took 1.4 s |
| `stale_overrides`, `loops`, `duplicates` | 0 | The 25 of the earlier run of 9101 did not recur. They followed old disks and a restart of every node, which fits [K77](k77-restarted-switch-takes-older-location.md) |

So these are missed deadlines, and no record was lost. **One amplification remains:** in such an underlay, path requests and replies are about half of the switches' datagrams. Each switch has a budget for them, but that does not fall when every answer is late.
