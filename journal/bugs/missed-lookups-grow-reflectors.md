# A guest's missed lookups grow its reflectors

**Found** by a tester (a model), in 0.4. With `import: on_demand`, a guest sent to 900,000 unused MACs in 50 s. Its reflector grew from 4 to 21 MB, and stayed there.

**Cause,** by the tester's reading: a switch forgets absent keys without telling its reflectors, and `addToFilter` has a bound per switch and tenant segment, but none in total.

**Not fixed,** and not attempted yet.

**Test:** `limits/missed_lookups_grow_reflectors`, an expected failure.
