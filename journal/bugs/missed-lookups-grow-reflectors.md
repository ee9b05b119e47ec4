# A guest's missed lookups grow its reflectors

**Found** by a tester (a model), in 0.4. With `import: on_demand`, a guest sent to 900,000 unused MACs in 50 s. Its reflector grew from 4 to 21 MB, and stayed there.

**Cause,** by the tester's reading: a switch forgets absent keys without telling its reflectors, and `addToFilter` has a bound per switch and tenant segment, but none in total.

**Fix:** a switch counts the absent MACs and unused IPs that it forgets. Once they exceed its records, it sends a Selection, which replaces the filter. So a filter holds at most about twice
the switch's records plus its cache of absent keys, and the Selections cost a constant per forgotten key. A message that lists the forgotten keys was not needed, and a filter of hashes could not remove them safely.

**Tests:** `limits/missed_lookups_grow_reflectors`, `TestForgottenKeysReplaceTheFilters`.
