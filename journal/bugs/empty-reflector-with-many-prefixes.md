# An empty reflector gets every prefix from every switch

**Found** by a tester (a model), in 0.4. A reflector restarts with an empty disk. With 20 switches and 300,000 prefixes it received 81 MB, against 1 MB with its disk. With 60 switches and a million, nodes stalled for 1.5 s and links failed.

**Cause,** by the tester's reading: every peer answers the digests with all differing buckets at once, and the reflector streams each record back to every switch. Budgets count a record of 64 prefixes as one.

**Not fixed,** and not attempted yet. Pull from one peer at a time, as the address table does, and count budgets in bytes.

**Test:** `limits/empty_reflector_with_many_prefixes`, an expected failure.
