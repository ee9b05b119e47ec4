# K48: a join waits for a recovering reflector that the complete one does not reach

Found by the simulator: `late_moves` in the scenario `route-lost-during-join`.

## Fix

The recovering reflector waited for the skip of sources whose records the join had from the other reflector. It now gives a partial answer once it has flushed
the rest: see [join-in-mesh-partition-uses-old-location](join-in-mesh-partition-uses-old-location.md). The scenario passes under 30 timing streams.
