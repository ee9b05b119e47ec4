# One slow thing must not stall the rest

A node has one event loop, and a switch one thread. Each case below took live links down, or locked a peer out, at 83e89df.

## Neighbors that do not answer ARP

The kernel charges a datagram to its socket until it leaves the host. One for an unresolved neighbor waits 3 s, and each neighbor may queue 212,992 bytes. With the stock `wmem_max`
a socket holds twice that, so two dead neighbors with traffic, or about ten with BFD alone, fill it. In the test, 16 of them blocked a live peer after 11 datagrams of 1,000 bytes each.

| option | verdict |
|---|---|
| a larger buffer | needs a sysctl or `CAP_NET_ADMIN`, and only moves the limit |
| a second socket for BFD | BFD to the dead peers fills that one, and frames for live peers are still dropped |
| a socket per peer | 1,500 per switch, and no `sendmmsg` across them |
| read the neighbor table by netlink | needs a route lookup per destination, and learns of a failure only after the 3 s |
| replace a full socket by a new one | a few system calls per 500 datagrams for as long as the fault lasts |
| **a ring of sockets on the same port, grown when all are full** | chosen: it costs nothing until a send returns `EAGAIN` |

Only the ring was built. Peers check the source port, so the added sockets use `SO_REUSEPORT`, and a one-instruction BPF program sends every arrival to the first. Connecting them to an unused address would
also keep arrivals away, but it fixes the source address of a node that listens on 0.0.0.0. The first socket gets the option after its `bind`, so a second node on the endpoint still fails.
The program can be attached only after the second `bind`, so a datagram that arrives in those microseconds may be lost, once per process.

## Admin clients

8,000 clients that only stall in their header took a switch to 145 MB, but failed no link here. 8,000 that send 40 queries each and read nothing did. There were two causes: 8,000 runnable goroutines
ahead of the loop, and a loop that ran all queued admin tasks before its timers.

A plain limit on connections would let slow clients lock out the operator and the health checks. Closing the oldest would break a burst of real clients, and long waits. So at 512 connections the one
that has waited longest for its client, for at least 250 ms, is closed, and never one whose handler runs. Tasks get 3 ms per poll. One run each:

| clients | build | link failures | `show status` | peak RSS |
|---|---|---|---|---|
| stalled header | 83e89df | none | 0.6 s | 145 MB |
| | now | none | 2.1 s | 39 MB |
| queries, never read | 83e89df | both links | failed | 302 MB |
| | now | none | 13 s, behind the queued clients | 83 and 359 MB in two runs; the live heap was about 15 MB in the first, and the second is unexplained |

## Idle BGP connections

At 4,096 connections without a session the reflector refused the next one, so idle ones locked a restarting switch out for their timeout of 30 s. A shorter timeout only raises the rate that it takes.
Now the oldest handshake is closed. Established standard speakers had counted against the same limit, and have their own.

## The log

A write to a full pipe blocked the loop, and one to a closed pipe killed the node with SIGPIPE. Making stderr non-blocking would change it for every process that shares the pipe. Records now go
through a queue of 1 MiB to a goroutine that exists only while there are any, so an idle switch gains no wake-up. The cost is that SIGKILL can lose the last records.
