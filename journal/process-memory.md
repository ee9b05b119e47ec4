# The memory of a switch process

**Problem.** 1,500 switches share one machine. The target is a median RSS of 50 MB, of which 22 MB are
pointer-free tables. One binary holds every role, so a switch also initializes Pebble, Prometheus and Sentry,
which Pebble imports.

**Package initialization is not the cost.** `GODEBUG=inittrace=1` sums to 4.5 ms and 0.54 MB of allocations. The
largest packages are `client_golang/prometheus` (1.0 ms, 69 kB) and `procfs` (0.5 ms, 97 kB).

**The binary is.** An idle node with GOMAXPROCS=1 (measured on a rack process) has an RSS of 22.1 MB: 2.3 MB
anonymous and 19.9 MB of the 30 MB executable. Those pages exist once in the page cache but count in every RSS,
so the sum of RSS overstates the memory of 1,500 switches by about 30 GB.

Not built: `madvise(MADV_DONTNEED)` on the executable after startup. It could lower the reported RSS, but would free
no memory and add page faults.

**Settings.** A switch runs with GOMAXPROCS=1 and GOGC=20: marking skips pointer-free tables, so frequent
collections are cheap. An idle process keeps the garbage of a bulk transfer until the forced collection two minutes
later, so each collection that finds 4 MB of growth arms a one-shot timer of 1 to 4 s that calls
`debug.FreeOSMemory`. The jitter keeps 1,500 processes from doing it together. A periodic timer would wake idle
switches. These settings are reasoned, and were not measured one by one.

**Result**, one run of `evpn lab up` with 8 switches, 120 racks, 718,000 managed VMs and `import: all`, 5 s after
convergence: switches have an RSS of 48 to 53 MB, of which 28 to 33 MB is anonymous, after peaks of 109 to 169 MB.
Each of these switches learned far more local VMs than one of the reference fabric does. Reflectors have 87 to 88 MB.

## A constant headroom

A switch with 718,000 entries had 23.1 MB of mapped files and 26.7 MB of anonymous memory, of which 21 MB were live heap. GOGC=20 lets 4 MB of garbage accumulate at that size, and only 0.8 MB while the
table starts to load. Each collection now sets GOGC, between 10 and 50, so that the headroom is 2 MiB.

One run each of 72 switches with `import: all`, on a loaded host. The last two rows had an upper bound of 100 instead of 50.

| variant | peak RSS, median, MB | heap goal of one switch, MB | its collections since the start |
|---|---|---|---|
| 90d6f8c | 50.3 | 25.6 | 52 |
| the tables of `memory-growth.md` | 49.4 | 24.9 | 52 |
| **and a headroom of 2 MiB** | 49.4 | 22.9 | 38 |
| and no memory profiling (not kept) | 48.6 | 22.8 | 37 |

The runs lasted 12 s, too short to fill the headroom, so its gain shows only in the goal. Without profiling, the anonymous memory of three switches was 0.1 to 0.2 MB lower, so most of the last
difference is variation. Full-size runs with faults had a median of 47.0 to 47.1 MB just before these changes, and 46.5 to 48.6 after them. They do not show a gain, and why they were 3 MB below
the earlier reference runs was not examined.
