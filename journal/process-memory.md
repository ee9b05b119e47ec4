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
