# TLS without a goroutine per connection

## Problem

`crypto/tls` wants a blocking `net.Conn`. A reader goroutine per connection would give each of 1,500 switches a second
wake-up per update, and wake-ups are the lab's bottleneck (wake-up-cost.md). A handshake cannot be resumed after a read
error, even a temporary one; records can.

## Options

Only the last was built and measured.

| option | why not |
|---|---|
| goroutines on real `tls.Conn`s | a second wake-up per message |
| kernel TLS | needs the traffic keys, which `crypto/tls` exports only through its key log |
| handshake on a goroutine, records on the loop | needs locks and a hand-back through the driver's task queue |
| handshake as an `iter.Pull` coroutine, records on the loop | chosen: no lock, no timer, no change to the driver |

The layer is directly below the state machine, not in the driver. So the lab's site delay applies to the handshake, and the
machine asks for the peer's identity by its own connection ID. The machine sees the connection at TCP connect: reporting
it after the handshake would have put two round trips and the cryptography inside the dial timeout of 450 ms.

## Numbers

`go test ./internal/sys/mtls -run '^$' -bench . -benchtime 300ms`, one run on a shared AMD EPYC VM, both ends together:

| operation | cost |
|---|---|
| handshake (P-256 certificates, default key exchange) | 1.79 ms |
| record of 200 bytes | 1.27 µs, 2 allocations, 48 bytes |
| 64 KiB | 64.7 µs |

The layer itself reuses its buffers. The allocations appear to be the reader that `crypto/tls` wraps around each read of the
transport; this was not profiled.

The price: handshakes run on the reflector's loop, and a shared feed buffer is encrypted once per switch, also on the loop.

One lab run each of 60 switches, 6 reflectors and 72,000 VMs (6 s, 100 moves/s, a reflector kill and a partition), on a host
that other work shared. Both kept every promise. The latencies differ by the host's noise, so only the memory says much:

| | TLS off | TLS on |
|---|---|---|
| move p99 | 58.6 ms | 36.9 ms |
| switch RSS, median | 29.1 MB | 29.5 MB |
| CPU | 3.5 cores | 4.0 cores |

At d9c25317, on another VM than that of `docs/security.md`, the benchmarks gave 1.8 ms per handshake, 1.3 µs per record of 200 bytes and 1.0 GB/s, for both ends together.
