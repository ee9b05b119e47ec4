# Reflectors that have lost their disks serve before the racks of restarted switches have announced their VMs

Found by random simulation (`dense` seeds 600983 and 31000916), and the cause of the saved scenarios of K7. Promise: B4. 0e3c786 has it.

**Trigger:** every reflector loses its disk, and every switch in reach restarts. The racks keep running.

**Got:** a reflector serves 0 of 5,000 addresses after 0.15 s, and all of them 0.3 s later.

**Cause:** a marker needed routes only if some node knew a floor. A restarted switch knows none, and a fabric has none in its first 10 minutes.

## Fix

A marker also needs routes if the fabric has run, which the racks' time shows, and no reflector in reach is intact (`isEveryTableLost`). The round is held until the reflector has fabric time, which the switches need.
That lasts for the switches that the recovery has skipped. Further gaps in the same wait showed in the simulator:

| seed | cause | change |
|---|---|---|
| 31001147 | A route was acknowledged to a switch without a table, and the reflectors then lost it. The switch took each announcement for a repeat | `VerifyJoinRoutes` probes those VMs at the first such marker of a session |
| 7000197 | The link was up before the switch learned, so the rack counted it as synchronized, and announced nothing | The switch requests the announcements when it starts to learn |
| 33000248 | A defect of this fix: the reflector took fabric time only once each open session was flushed. A switch that restarts after its flush gets no marker, so nothing ever served | A flush in any session counts. `switches-restart-before-fabric-time.yaml` |
| 33000441 | The reflectors reached no switch, and so had no evidence that the fabric had run | A withheld record is such evidence too. `empty-reflectors-skip-every-switch.yaml` |

| scenario in `journal/open` | wrong timing streams before | after, of 30 |
|---|---|---|
| `join-answer-precedes-mesh-route` | 7 of 15 | 0 |
| `join-answer-read-late` | 1 of 15 | 0 |
| `new-route-follows-the-first-answer` | 2 of 30 | 0 |

Cost: such a recovery takes 375 ms longer, or as long as the largest rack's announcements: 0.9 s instead of 0.15 s in the script.
Not repaired: if the racks restart too, nothing tells it from a first start. A rack without a link is not awaited, because no record names it.
Empty reflectors that reach only each other for `recovery_timeout` also take it for a first start. They serve, and their markers need no routes when the switches return: `new-route-follows-the-first-answer`, in 1 of 150 timing streams.
An old disk counts as intact, so its reflector can still serve just before the route of a later VM whose every copy is lost (`dense` seed 33001197).

`join-answer-read-late` is only rarer: it fails in 2 of 300 timing streams, with up to 10 addresses, and is an expected failure again. On its saturated host a switch confirms a rack's VMs after its 375 ms have passed.
Only a marker from the rack would end that.

Tests: `test/bugs/recovery/restart_of_all_nodes_serves_empty_table.py`, `TestReflectorAsksForRoutesOnceEveryTableIsLost`, `discard-taken-for-isolated-withdrawal.yaml` in `journal/open`,
and `switch-skipped-after-every-table-is-lost.yaml` and `acknowledged-route-of-a-starting-switch.yaml` in `internal/lab/sim/testdata`.
