# Rendering a deployment

Problem: one link appears in four kinds of place (the rack process, the switch, and the `racks` of each of its
reflectors, by router ID and address), so hand-written files drift apart.

- **Validation.** The inventory checks only what spans nodes: names, references, unique IDs and ports. Each rendered
  configuration then goes through the node's own `Validate`, with its key paths mapped back to the inventory. A copy of
  those rules would go stale. One bad router ID also fails every peer's file, so errors about a node's own keys come first.
- **Choice of reflectors.** The lab rotates them by the switch's position. In an inventory, removing one switch would then
  change the file of every later one. Ranking by a hash of the two router IDs has no such dependence.
- **Readiness in the unit.** A failing `ExecStartPost` makes systemd stop the service. A switch that starts before its
  reflectors would then be restarted every minute, for nothing. The unit ignores the result, and only waits for it.

## Changing a running fabric

Problem: `config apply` refused any change of links, racks or reflectors, so adding one rack restarted its switches, their
reflectors and a rack process with up to 125 other racks. The options below were rejected by reasoning; none was measured.

| decision | rejected | why |
|---|---|---|
| A switch repeats its Hello with the new racks | reconnecting | it resets three sessions and resynchronizes them |
| A new link stays down until each connected reflector confirms its rack | closing the session, as for a first Hello | applying the switch's file first would cut it off from every reflector. Skipping its routes instead would let a barrier acknowledge them |
| A removed link is an attachment tombstone | leaving it `down` | its rack would be degraded forever, and an unreachable member stops the aging of an unattached rack |
| The last link of a rack with addresses cannot be removed | withdrawing them at once | re-cabling a rack in the wrong order would delete live addresses |
| A reflector does not remove a deleted switch's links | writing their tombstones | a reflector knows only its own switches, so it cannot tell a deleted switch from a reassigned one. An operator can: see `damaged-fabric.md` |

Found on the way:

- A switch that restarted without one of its links ignored its old record of it, which stayed `up` on every other switch.
  It now supersedes any record of its own for which it has no link.
- A node started as `--config switch.yaml` refused every `config apply`: its relative `admin` path differed from the
  absolute one of the same file. The lab and the old test both started nodes with absolute paths.
