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

## The storm waited for input

The storm's move p99 (23 to 36 ms at 64 clients) was the same in every variant above, so it was not output queueing. At 125 clients and
1.8 million routes it was 109 ms, and 158 ms for withdrawals. Timing the driver's iterations on a loaded machine showed up to 77 ms
during the storm and 450 ms during the load. One iteration read 64 KiB from each of the 31 clients that were sending their tables again. `Advance` ran
every 3 ms, but the next poll came only at the end. So a move waited for the rest of one iteration and for its turn in the next.

Now a connection whose read fills the buffer joins a queue (`internal/sys/driver/bulkreads.go`). Each iteration reads the other connections, then
that queue for 3 ms or as long as the last `Advance` took, and polls again. `HasUnreadInput` is false at the end of each round of the queue, so a stalled
stream is detected as before. Seeds 21 to 23, alternately, on an otherwise idle machine:

| 125 clients, 1.8 million routes | storm move p99, ms | storm withdrawal p99, ms | load, s | resync, s |
|---|---|---|---|---|
| read in the order of the poll | 63, 59, 56 | 102, 103, 127 | 2.62, 2.62, 2.35 | 1.00, 1.12, 1.02 |
| **bulk input last** (68296a8) | 15, 19, 12 | 23, 28, 16 | 2.99, 2.91, 2.78 | 1.28, 1.18, 1.22 |

It costs the load 11% to 18%, with no more CPU time. The second row was built 25 minutes later from the main branch; a single pair of runs with only
this change gave 77 and 139 ms against 19 and 27 ms. A lab of 48 switches (`scenarios/reflector-outage.yaml`) passed with and without it, with the same
resynchronization time. An earlier run of that lab with the change, at a load average above 100, missed 477 deadlines.

A wrong guess: that `peerbench`'s own scheduler delayed the steady clients behind the busy ones. `GOMAXPROCS=160` raised the move p99
outside the storm from 4.5 to 103 ms. The reflector inherited the variable, so that run does not say which of the two suffered. With that setting, reads of 16 KiB
left the move p99 at 91 ms against 90, and were not pursued.

A client that is slower than the reflector still queues in its own receive buffer, which the kernel grew to 14 MB and more on the loaded machine.
No priority at the sender overtakes those bytes.

## Moves are system calls

With 16 clients, 75% of the reflector's CPU time in the moves and the storm is in system calls, and 58% in `sendmsg`, which on loopback includes the receiver's TCP
input. Only batching would lower that, at the cost of latency, and it is already below a quarter of GoBGP's.

## Peering notes

- GoBGP 4.9.0 as the reflector left stale routes at 3 of 16 clients after a storm with 8,000 routes, which `peerbench` reported.
- Debian's BIRD 2.0.12 predates EVPN support and conda-forge has no BIRD. 2.20.1 and 3.4.1 were built from the upstream tags.
- The clients set `TCP_QUICKACK` before every read, for all reflectors alike. BIRD 2.20.1's move p99 was then 2.3 ms.
- With 200,000 routes, FRR 8.4.4 and GoBGP 4.9.0 still had wrong tables 60 s after each of three storms: FRR lacked 180 to 336 routes in all at 12 clients,
  and GoBGP had 7 to 386 too many at 3 or 4.
- BIRD 2.20.1's move p99 was 0.9 ms in three runs, and evpn's 0.9 to 2.1 ms, but other reflectors' clients were loading their tables on the same cores during
  evpn's runs. Alternating the two with 8,000 routes at a load average of 200 gave 4.9 to 7.9 ms for evpn and 4.6 to 6.1 ms for BIRD. Their medians and CPU times are equal.

## Move p99 with 16 clients

BIRD 2 had a p99 of 0.9 ms. A move is an advertisement and a withdrawal, and each costs 15 writes, so the designs concern those writes and what may delay them. Three runs each of the load and the moves, with
4 cores for the reflector and 6 for the clients. The variants ran at the same time, with nothing else on the machine.

| variant | p50, ms | p99, ms | max, ms | CPU for 2,000 moves, s |
|---|---|---|---|---|
| **as committed** | 0.7 | 1.2 | 1.8 to 4.7 | 0.88 to 0.93 |
| no release of memory after the load | 0.7 | 1.1 to 1.2 | 1.4 to 2.2 | 0.79 to 0.96 |
| every write on the writer pool | 0.7 to 0.8 | 1.2 | 1.6 to 3.6 | 1.65 to 1.75 |

Neither moves the p99, and parallel writes double the CPU time. The p99 was the same in all three runs, which fits the suspicion that the earlier 2.1 ms came from other reflectors' clients. BIRD did not run beside
these, because neither Debian nor conda-forge has a build with EVPN. The moves took more CPU time than the 0.59 to 0.75 s of the earlier runs, so the host was slower, and the comparison stays open.
