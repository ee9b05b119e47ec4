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

## A damaged end of the log

**Problem.** With one byte flipped in the last 32 KiB block of the log, a lone reflector served 2 of 20 acknowledged addresses and logged nothing. Pebble cannot tell that from
a write that a crash interrupted. Its sync offsets expose damage only when a later block follows. The keys of "Holes in the history" expose only a hole, not a missing end.

| option | verdict |
|---|---|
| pad each commit to the next block | not built: 32 KiB per commit, and the last commit is still unprotected |
| the last commit's number in a second file, synced after the acknowledgement | not built: a power loss is when the log's last sector is torn, and also when that write is lost |
| **the same, synced before it** | chosen: a commit of one address takes 0.70 ms instead of 0.33 (300 commits each), and a busy reflector commits at most every 50 ms |

The number is written after the log's fsync, never beside it: a number ahead of the log would make a power loss look like corruption. Two slots survive a torn write. A missing or
unreadable file proves nothing about the table, so it is ignored. The first read of a store is now read-only. Opening for writes flushed the readable part and deleted the
damaged log, so `corrupt/` had no evidence. That also removed the fallback for a full disk, and a slow disk no longer delays the load.

## Deleted files

**Problem.** Writes and fsyncs of an unlinked file succeed, so a reflector went on acknowledging after `rm -r` of its `data_dir`.

Checking only the directory misses one deleted log or table file. The fail-stop file system sees every creation and removal, so it keeps the set of names that must exist, and each commit
ends with one directory listing and one comparison of inodes. A miss is a write error, and the existing recovery follows: reopen, find commits missing, rewrite from memory. An idle store checks
once a second, because addresses that were acknowledged earlier are gone too. inotify was not built: its events are asynchronous, so a commit would still need the check.

## One key per tenant segment

**Problem.** 24 reflectors that restart empty spent 2 to 2.8 CPU-seconds each in their stores, and 0.5 to 0.85 s each to load one. The profile was flat inside Pebble: its cost is per key.

`go test ./internal/sys/store -bench Reference`, 1.8 million addresses in 9,000 tenant segments of Zipf sizes, batches of 32,768, GOMAXPROCS=4. Three alternating runs on a shared host. Wall / CPU seconds:

| variant | commit, by segment | commit, random | load, by segment | load, random |
|---|---|---|---|---|
| 83e89df | 0.94–0.95 / 1.9 | 1.4–1.6 / 2.5–2.8 | 0.46–0.47 / 0.5 | 0.76–0.86 / 0.8–0.9 |
| ingest each batch as a sorted table file; scan ranges on 4 threads (commit 6a38e08) | 1.3–1.5 / 1.5–1.7 | 1.5–1.8 / 1.7–2.0 | 0.17–0.19 / 0.6 | 0.61–0.62 / 1.6 |
| **one key per tenant segment, changes as merge operands** | 0.45–0.48 / 0.7 | 1.1 / 1.8–1.9 | 0.22–0.24 / 0.25 | 0.38–0.45 / 0.4–0.5 |
| the same without compression | 0.36–0.44 / 0.6 | 0.93–1.2 / 1.5–1.8 | 0.19–0.30 / 0.2–0.3 | 0.33–0.40 / 0.4 |

Sorted ingestion was the plan, and lost. It saves the memtable's CPU time, but encodes the table file inside the commit, where the flush ran on another core. In random order every batch
becomes an L0 sublevel, so the load merges 55 files instead of 7, and doubles in CPU time. The parallel scan only hid that, and splitting the ranges by `EstimateDiskUsage` took 10% of it.

With packed values a load reads 8 million records a second on one thread (4.5 million if they were written in random order), and about a third of that time builds the tables. So the parallel
scan went too. Compression stays: it costs about 15% of the CPU time, and reflectors that share a disk write less. A reflector should commit in table order where it can.

The worst case for this layout is all 1.8 million addresses in one tenant segment, a value of 56 MB. In three alternating runs it commits in 0.86 to 1.0 s instead of 1.4 to 1.6, and loads in
0.7 to 1.4 s against 1.0 to 1.5, which is no gain.

A deletion is an entry of an operand, and the merger may drop it only when it has the key's base value. Pebble does not treat the bottom level as a base, so a key's first operand follows an empty `Set`.

The load delivers parts of about 16,384 addresses, each with whole tenant segments, so that a reflector can relay changes meanwhile. Corruption can then be found after some parts. Those are still
records of one commit, like an old disk, so the caller is only told that the rest is missing.

The cost is format 2, which an older build refuses. The conversion is in place, and was tested with a write failure at each step, on a store that 83e89df's reflector wrote.

## The reference table at 1c0f3612

On a 32-core AMD EPYC VM with `GOMAXPROCS=4`, `go test ./internal/sys/store -run '^$' -bench Reference` gives for 1.8 million addresses:

| order of arrival | commit | read at start |
|---|---|---|
| by tenant segment | 0.47 s | 0.23 s |
| random | 1.1 s | 0.39 s |

`docs/configuration.md` has the same at 2c38f4e1, on another VM.
