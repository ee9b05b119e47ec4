# The cost of a wake-up

## Problem

The floor measurement showed that process wake-ups, not bytes, saturate a host that runs 1,500
switches. Each switch wakes 45 to 70 times a second, so the way a Go process waits decides the CPU
budget of the whole lab.

## Options

`go test ./internal/sys/driver -run xx -bench WakeUp -benchtime 1x` holds every Go variant. It runs 100
processes with `GOMAXPROCS=1`. Every 50 ms each wakes once for a timer, to send 9 liveness datagrams
to itself, and once for a data datagram. Three runs each, on a shared 32-core AMD EPYC VM that was
mostly idle, so caches were cold. The last column is one run with all processes on 2 cores.

| way to wait | CPU µs per wake-up | context switches per wake-up | µs on 2 cores |
|---|---|---|---|
| `net.UDPConn`, a goroutine per socket, `time.Tick` | 352 to 373 | 5.3 to 5.5 | 200 |
| own epoll instance, blocking `Syscall` | 430 to 452 | 5.2 to 5.3 | |
| own epoll instance, blocking `RawSyscall` | 397 to 410 | 4.6 | |
| own epoll instance parked in Go's poller, one `Syscall` per wake-up | 272 to 279 | 2.9 | 174 |
| **the same with `RawSyscall` only** | **150 to 157** | **1.01** | **107** |
| lower bound: C with `epoll_pwait2`, `recvmmsg`, `sendmmsg` (not in the repository) | 122 to 140 | 0.97 | 87 |

The two blocking variants wait in `ppoll` on the epoll instance, which is one call more than they need.
The C figure includes `fork` and `exit`.

Blocking directly looks cheapest, because it makes the fewest calls, and is the most expensive. The
runtime's monitor thread sleeps only while every processor is idle, and a goroutine blocked in a
system call does not leave its processor idle. Parking in Go's poller does.

A single call through the scheduler per wake-up (a file write, or any `net` or `os` call) wakes the
monitor thread, and by itself raises the cost by 80%. So a switch must batch its file writes.

The chosen design is within 30% of C, which leaves too little to justify bypassing the Go scheduler.

## Consequences

- With the monitor thread asleep nothing preempts the loop. A loop that is busy for 10 ms makes one
  scheduler call and yields, so the admin API answers with `GOMAXPROCS=1`.
- Go's poller is edge-triggered. The loop parks without a last empty poll, so it must know when it
  left input behind: a full read, a full event array, an end of stream behind data.
- **A wrong guess:** that `EPOLL_CTL_MOD` always notifies when the socket is ready. It does not if the
  socket is still on the ready list from the last level-triggered poll. A bulk transfer stopped for
  good after 163,835 bytes, with both kernel queues empty. Arming `EPOLLOUT` now forces one more poll.
  `TestMixedWritesKeepTheirOrder` found it.
- The timerfd and eventfd are edge-triggered and never read. The timerfd is set only when the deadline changes.

## Packet rate

`BenchmarkRelay` receives and sends a 128-byte datagram in 6.3 to 6.5 µs on one core, with no
allocation. The top 22 symbols of its profile are all in the kernel, and none exceeds 9%.
