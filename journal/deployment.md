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
