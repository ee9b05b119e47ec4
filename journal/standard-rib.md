# Reflecting routes between standard speakers

## Problem

With 125 clients and 1.8 million routes over 9,000 route targets, an UPDATE holds one or two routes, so
the reflector delivers 223 million routes. None of FRR, GoBGP and BIRD finishes that in 300 s. Any work per
route and client, such as an Adj-RIB-Out or a private encoding, is multiplied by 223 million.

Standard routes have no version. If a withdrawal overtakes a queued advertisement of the same route, the
client keeps the route forever. So priority classes need more than three queues.

## Design

The table is three logs, one per class. A route is in one log, once; a change removes it and appends it
again. A client is a set of cursors. Encodings are cached per page of 1,024 routes, and a removal discards
the page's cache. Whatever is written is therefore the current state at the time of the write, and
overtaking is safe without versions. A client that stops reading costs its cursors and the tombstones that it
has not read.

Rejected without being built:

- A queue of encoded messages per class and client. It needs a per-client record of overtaken keys, and it grows
  with the time for which a client is stalled.
- A dirty bit per route and client. It is 28 MB at 125 x 1.8 million, and each client then needs its own encoding.
- Interning attribute sets. The originator and the route target make almost every set distinct in this workload.
- Echoing a client's own routes, as FRR does, so that all clients get identical bytes. When a client's own path
  becomes the best, the echo has to act as the withdrawal of the previous one, which depends on the client.
  Each chunk lists runs of messages by source instead, and a client skips its own.

There is no record of what each client was sent. One bit per route says that its set of receivers has shrunk at
some time (another source, other route targets, LLGR_STALE, too long). Clients that may not receive such a route
get a withdrawal, which is sometimes redundant.

## What each choice gains by itself

64 clients, 600,000 routes, 6,000 route targets, 1 s phases, seeds 1 to 3, variants run alternately. Reflector and
clients shared 12 cores of a 32-core AMD EPYC VM on which other jobs ran. Each variant is a change of one to two lines. Every run
ended with correct tables. A 1 s storm has 10 withdrawals, so their p99 is the maximum.

| variant | load, s | load CPU, s | resync, s | storm withdrawal max, ms | peak RSS, MiB |
|---|---|---|---|---|---|
| as committed | 1.17-1.26 | 1.81-1.96 | 0.39-0.41 | 33-37 | 198-221 |
| encode per client (no chunk cache) | 3.63-3.96 | 6.28-6.82 | 1.09-1.18 | 42-65 | 228-229 |
| copy into each queue (no `WriteShared`) | 1.59-1.67 | 2.82-3.00 | 0.47-0.55 | 13-45 | 313-324 |
| changes wait for the end of the scan (no overtaking) | 1.22-1.33 | 1.89-2.12 | 0.39-0.43 | 336-377 | 185-232 |
| bulk window 32 KiB instead of 256 KiB | 1.46-1.61 | 2.23-2.51 | 0.53-0.61 | 12-19 | 201-215 |

The window is a real trade-off. 256 KiB stays, because its withdrawal latency is within the 100 ms target and
the smaller one makes the load about a quarter and a resync about 40% slower.

## Where the time is now

At 125 clients and 700,000 routes (load 2.23 s on 12 shared cores), 81% of the reflector's CPU time over all three phases is
in the write system call, 7% in receiving routes, and 6% in `Advance`. The remaining cost is the kernel's copy.
In the receive path the largest item is the cache miss of the hash index. It is not prefetched: with one or two routes per
UPDATE there is no batch to prefetch for.

The storm's move p99 (23 to 36 ms at 64 clients) is the same in every variant above, including the smaller window, so it
is not output queueing. The likely cause, not confirmed by an experiment, is input: the restarting clients
send their tables again, and one iteration of the driver reads 64 KiB from each before `Advance` runs.

## Peering notes

- GoBGP 4.9.0 as the reflector left stale routes at 3 of 16 clients after a storm with 8,000 routes, which `peerbench` reported.
- Debian's BIRD 2.0.12 predates EVPN support and conda-forge has no BIRD. 2.20.1 and 3.4.1 were built from the upstream tags.
- The clients set `TCP_QUICKACK` before every read, for all reflectors alike. BIRD 2.20.1's move p99 was then 2.3 ms.
