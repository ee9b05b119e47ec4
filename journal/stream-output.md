# Stream output

## Problem

At startup a reflector sends about 20 GB to 125 switches. One thread cannot copy that in time, and
bulk data must not queue ahead of a withdrawal.

## Design

A backlog of 16 KB or more is written by a pool of `GOMAXPROCS - 1` goroutines, at most 8. A job is one
non-blocking `sendmsg` of the head of one connection's queue. A connection has one job at a time, so
its bytes stay in order, its queue needs no lock, and a stalled peer occupies no writer. The loop
writes smaller backlogs itself.

`TCP_NOTSENT_LOWAT` is 64 KB and `SO_RCVBUF` is 192 KB, which the kernel doubles. A test checks that
the kernel takes at most 640 KB for a peer that does not read. The cost is a cap of about 400 KB per
round trip, or by calculation 20 MB/s per connection over a real 20 ms path.

## Measurements

`go test ./internal/sys/driver -run xx -bench FanOut -benchtime 400x -cpu 1,8,16`: one driver writes shared
64 KB chunks to 125 drivers in the same process, so the receivers share its processors. A probe
connection echoes one byte meanwhile. Three runs each, shared 32-core AMD EPYC VM, BBR.

| `GOMAXPROCS` | GB/s | mean probe round trip |
|---|---|---|
| 1 (no pool) | 1.3 to 1.5 | 22 to 32 ms |
| 8 | 9.6 to 10.4 | 1.1 to 1.3 ms |
| 16 | 19.6 to 21.3 | 0.5 to 0.6 ms |

The first row also confines the receivers to one processor, so it does not isolate the pool's gain.

The host's default congestion control was BBR. Alternating runs with `-benchtime 1000x -cpu 8`:

| congestion control | GB/s | mean probe round trip |
|---|---|---|
| BBR | 12.2, 10.8, 10.0 | 1.03, 1.05, 1.24 ms |
| **Reno** | 14.9, 13.7, 13.3 | 0.99, 0.98, 0.99 ms |

Reno needs no privilege, and the fixed receive window leaves a better algorithm little to improve.
It was not measured on a lossy path.
