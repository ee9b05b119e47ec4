# The reflector's store

## Write errors

**Problem.** A full or failing disk must neither crash a reflector nor be reported as success.
Pebble v2.1.7 answers a failed WAL write with `panic`, and a failed commit or MANIFEST write with
`Logger.Fatalf`, partly on its own goroutines, where the caller cannot recover.

| option | verdict |
|---|---|
| a `Fatalf` that panics, and `recover` around `Commit` | not built: it misses flushes and compactions, and leaves Pebble's mutexes locked |
| block the failing write and retry it | not built: a retried `fsync` can succeed after the kernel dropped the dirty pages |
| abandon the instance and open another | not built: each failure leaks its memtables and goroutines |
| **a fail-stop file system** | chosen |

The file system records the first error, then discards every later modification and reports success.
The disk is as a crash would have left it. The store checks the recorded error after each commit,
closes the instance, and reopens and verifies it at the next commit. The test fails each of the first
120 write operations in turn, fails the recovery too, and checks a power-loss clone each time.

## Holes in the history

Pebble treats a damaged tail of a log or MANIFEST as its end. If a later log survives, the result could
have new metadata and lack older addresses. A count or checksum of the table would need a read before
each write. Instead commit n writes the metadata under key n and deletes key n-1, and commit 1 writes an
origin key. A hole leaves two metadata keys, or no origin.

## Cost of a full resync

`BenchmarkCommitReferenceTable`: 1.8 million records in random key order, batches of 32,768, GOMAXPROCS=4,
on a shared 32-core AMD EPYC VM. Three runs each; each row builds on the one above.

| variant | wall, s | CPU, s | peak RSS, MB |
|---|---|---|---|
| sorted batches, `L0CompactionThreshold` 12 | 2.70 to 2.93 | 5.33 to 5.76 | 48 to 49 |
| **threshold 32** (chosen) | 2.03 to 2.07 | 3.56 to 3.66 | 47 |
| no compression | 1.90 to 2.06 | 3.49 to 3.64 | 47 to 48 |
| batches not sorted | 4.22 to 4.68 | 6.37 to 6.99 | 47 to 48 |

Two guesses were wrong. A threshold of 12 was meant to avoid compaction during a resync, but compaction
was still 30% of the profile. Sorting was 17% of the profile and looked removable, but it halves the cost.
Disabling compression gains nothing measurable, so it stays on.

## Ten times the addresses

`BenchmarkTableSize` loads 18 million addresses in 9.4 to 10.0 times the wall time of 1.8 million, and 15 to 16 times the CPU time. The excess is compaction:
the small table fits in L0 and has none, and the large one spends a third of the whole benchmark's profile there, on other cores than the reflector's loop.

CPU time of the load, one run each, at the same time on a loaded machine:

| variant | CPU, s |
|---|---|
| **as committed** | 87.4 |
| `L0CompactionFileThreshold` 5,000 instead of 500 | 86.9 |
| `LBaseMaxBytes` 1 GiB, L0 files of 32 MiB | 89.0 |

Neither matters. Not tried: a deeper L0, which lengthens the scan at every restart, and larger memtables, which every reflector would pay for in memory.
