# An empty reflector gets every prefix from every switch

**Found** by a tester (a model), in 0.4. A reflector restarts with an empty disk. With 20 switches and 300,000 prefixes it received 81 MB, against 1 MB with its disk. With 60 switches and a million, nodes stalled for 1.5 s and links failed.

**Cause.** Every peer answered the empty table's digests with all buckets at once, and the reflector streamed each record back to every peer. Budgets counted a record of 64 prefixes as one.

**Fix.** NetworkDigests has the table's weight: its records plus their prefixes. A reflector that has not asked a peer yet, and lacks more than one step's budget, loads from that one.
It holds the comparisons with the others, in both directions, and sends them none of the loaded records. They follow once the source has answered, or is suspended, lost or slow, and the first with a much larger table is the next source.
A source has sent its digests, so it holds no comparison with this reflector, and no cycle waits. Budgets count weights.

The first version had [a regression with a slow source](slow-source-of-networks-empties-restarted-switch.md).

**Cost.** While it loads, the reflector gets no votes from the held reflectors, and answers no held switch. Smaller tables are compared as before. A reflector with an outdated disk still asks every peer at once.

With 60 switches and a million prefixes the restart now causes 16 MB of traffic, and the longest stall is 18 ms.
Their first declaration took 7 GB, because each of a rack's 6 switches wrote its own version. A reflector now ignores a declaration whose content it has.

**Tests:** `limits/empty_reflector_with_many_prefixes`, `TestEmptyReflectorLoadsNetworksFromOnePeer` and `TestHeldSwitchGetsTheLoadedNetworks`.
