# A restarted switch forwards nothing without a reflector

**Found** by a tester (a model), in 0.4. Both switches of a rack restart while no reflector runs. 0 of 20 pings returned until one did.

**Cause,** by the tester's reading: a switch keeps its last known state only in memory.

**Not fixed,** and not attempted yet. It needs whole tables on each switch's disk.

**Test:** `core/restarted_switch_forwards_nothing_without_reflector`, an expected failure.
