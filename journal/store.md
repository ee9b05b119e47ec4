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

### Compaction by obsolete versions

Pebble compacts to keep point lookups cheap, and this store does none. Its only costs are disk space and the scan at the start, and both follow the number of obsolete versions. So the store counts the keys
that it writes, the reflector passes the size of its table, and the difference starts one manual compaction. A growing table is never rewritten. Pebble's thresholds remain as a limit above about 50 million addresses.

CPU seconds of the load, one run per row. The host's speed varied by a factor of two between the runs, so only the ratios compare.

| variant | 1.8 million | 18 million | ratio |
|---|---|---|---|
| deep L0 alone | 5.8 | 63.3 | 10.9 |
| **compaction by obsolete versions**, and a sort of packed keys | 3.3 | 38.5 | 11.5 |
| the same | 7.0 | 71.5 | 10.2 |
| the same | 6.5 | 64.1 | 9.9 |

A deep L0 alone would let a long run accumulate 256 memtables of obsolete versions. The fear that it lengthens the scan was mostly unfounded: the restart stays within 10 times the CPU time.

The first row still compacted for 12 s, although no threshold was reached. The scan at the start triggers Pebble's read compactions, beside the catch-up. With them disabled, the restart of 18 million
takes 8.3 to 9.8 times the CPU time of 1.8 million instead of 15.6.

The first limit was 50 to 100% of the table, which the reference load reaches only after about 26 to 52 minutes, so a 30-minute run would have shown a growing store. It is now 15 to 30%, random per reflector, with a pause of 5 minutes.

## Restart with a kept disk

The restart took 2.3 s against a target of 2 s. The guess was Pebble's scan. The profile of `BenchmarkTableSize` had 0.44 s there, and 1.09 s in merging the records one by one: in MAC order they arrive at random
positions of the buckets, and each updates a rack's digest and index. All records were also held in 72 MB of chunks first.

`evpn reflector` on a store of 1.8 million addresses, until it logs `started`. Five alternating runs on a loaded host:

| variant | wall, s | CPU, s | peak RSS, MiB |
|---|---|---|---|
| 90d6f8c | 2.57 to 2.87 | 2.69 to 2.99 | 145 to 149 |
| the scan builds each tenant segment with one counting sort, and starts no compaction | 1.52 to 1.93 | 1.68 to 2.10 | 120 to 122 |
| **and the racks' digests and indexes are prefetched** | 1.32 to 1.91 | 1.52 to 1.85 | 117 to 123 |

In three earlier runs `GOGC=400` and `GOMAXPROCS=2` gained nothing beyond the variation. The profile is now flat, with no function above 6%. In a lab of 120 switches and 1.8 million addresses the reflector
served 1.14 s after its start (one run, nothing else on the machine). At a load average of 127, and before the prefetching, it took 2.12 s.

The load of a new table costs the same as before: 5.7 to 6.3 s of CPU time against 6.0 to 6.2. The tighter buckets and the sorted rack index cost about 10%, and the sort of packed keys returns that.

Not built: packed chunks as values, which would remove most of the scan but change the format, and a parallel scan, which saves no CPU time.

The format is unchanged. A store of 7 million addresses that 90d6f8c wrote, with files in L0, L5 and L6, opened with every record, before and after a compaction.
