# Removed racks stall a reflector every 1.5 s

A tester (a model) found it in a profile of `BenchmarkTableSize`, whose serving had gone from 0.10 to 0.56 s of CPU time.

- **Showed:** with 2,999 racks whose links were removed, one step took 0.5 s, every 1.5 s.
- **Cause:** `withdrawStaticSegments` looked up every tenant segment of each such rack, although none had a static entry, and its budget counted only withdrawals. The benchmark removed the racks by mistake: its first Hello lacked them.
- **Fix:** the index counts each rack's static entries, so only a rack that has one is searched, and the lookups count against the budget. The benchmark sends the right Hello.
- **Test:** `TestSearchForStaticSegmentsIsBoundedAndEnds`.
