# A slow source of the networks leaves a restarted switch without any

Found by a tester (a model), on real processes. It was a regression of [the load from one peer](empty-reflector-with-many-prefixes.md), and was never released.

**Promise:** P4, R3.

**How it showed:** a reflector restarts with an empty disk, and its first peer is a switch behind 256 kbit/s. Another switch restarts, is settled, lists no network and routes nothing, although two nodes with fast paths have the table.

**Cause:** the reflector held every other comparison for as long as its source took. A held switch with an empty table awaited no answer.

**Fix:** a source must deliver 16,384 prefixes per 500 ms or is replaced, and a held switch is told to await the answer.

**Tests:** `networks/slow_source_of_networks_empties_restarted_switch`, `reflector.TestEmptyReflectorLoadsNetworksFromOnePeer`, `vrfsync.TestPostponedComparisonIsAwaited`.
