# A restarted lookup takes the end of a discarded answer for an absence

**Found** by seed 470103436 of `--focus on_demand --routing --ip-reuse`, the only wrong answer in 10,000. **Promise:** 4.

**How it showed:** just after a partition's heal, a switch resolved a live address as absent, for 0.3 ms. That scenario failed 3 of 200 seeds, also at c4f755eb.

**Cause:** an answer is its records and then `LookupComplete`. A higher watermark or the loss of a feed restarts a lookup, and drops its record. If that fell between the two messages, the second counted as an answer without a record.

**Fix:** the lookup remembers the feeds whose record it has dropped. Unless such a feed has sent one again, its next `LookupComplete` only makes the switch repeat the request.

**Test:** `TestRestartedLookupIgnoresTheEndOfItsDiscardedAnswer`.
