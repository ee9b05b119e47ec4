# Fair shares

One tenant's UDP flood gave another 210 ms of delay and 30% loss. The queue was the receiving rack process's socket: 6 MB that all tenants share.
[Guest traffic](../docs/guest-traffic.md#figures) has the results.

| option | result |
|---|---|
| a socket buffer of 256 KiB | 27 ms, but still 27% loss, and no room for bursts |
| a queue per tenant segment and port in the process | not built. It copies every frame, reorders frames against a migration's control datagrams, and needs a second version for the switch. |
| **drop the late frames of the busiest senders as they are read** | chosen: about 20 ms and no loss. One layer serves both roles, and has no state until the first backlog |

Dropping costs a twentieth of forwarding, so the socket drains as fast as needed. The delay comes from the kernel's arrival time, because bytes do not tell it: a megabyte is 1 ms of
TCP or 30 ms of small packets. The counts are of admitted frames, which makes the shares equal among floods. Frames that ask for an acknowledgement are kept, or steering would avoid a working path.

The first version also dropped multicast. `wide-segment-drops-broadcast-burst` failed: 400 permitted broadcasts to 540 racks are 100,000 datagrams on one link.
Multicast has its own limit and fair queues, and is now exempt.

## The cost to small packets

A flood of 60-byte frames now delivers about 20% fewer than in 0.3, on 4 shared cores. Four samples of 1 s each, in kpps:

| build | kpps |
|---|---|
| 0.3 | 230 to 268 |
| offload and shedding | 172 to 216 |
| shedding after 25 ms instead of 8 | 213 to 220 |
| no shedding | 195 to 219 |
| 64 reads per poll instead of 256 | 186 to 216 |

From those I concluded that shedding is not most of it, and suspected the checksums. Both were wrong. Eight alternating runs of 2 s:

| build | median, kpps | range | cores of the receiving rack process |
|---|---|---|---|
| 0.3 | 227 | 221-249 | 0.96 |
| offload and shedding | 201 | 173-226 | 0.87 |
| the same without the device's offloads | 188 | 178-221 | |
| the same with 64 reads per poll | 188 | 164-196 | |
| no shedding | 217 | 193-250 | 0.94 |
| none of the three | 215 | 207-233 | |

A frame costs the receiving process about the same in each build, 4.2 to 4.3 µs, and 78% of that is the TAP `write`. It delivers fewer because it runs less. Two flooding senders and four
nodes share four cores, so the nodes before it presumably wait for a core for longer than its queue of 8 ms lasts. In 0.3 that queue held 400 ms. So about two thirds of the loss is the price of the short queue.

Two changes regain it. Each column is a series of seven alternating runs, as the median in kpps:

| build | first series | second |
|---|---|---|
| 0.3 | 225 | 212 |
| a queue of 8 ms | 188 | |
| **16 ms while all late frames have one sender** | 204 | 198 |
| 24 ms in that case | 203 | |
| **16 ms, and a device's frames are written in one loop** | | 210 |

A second sender keeps the queue at 8 ms for 10 s, so only another tenant's first frames wait behind the longer one.

The other half was not in any one function. A comparison of the two profiles, in ns per delivered frame, showed about 27 ns in *each* function between the event loop and the `write`, and the new layers had added several.
That fits returns that are mispredicted after a system call, though no counter confirmed it. The first frame of a series is still written at once, which keeps the latency of a single packet and the port's count of failed writes.

Coalescing UDP datagrams for the `write` (Linux 6.2) could gain more. It was not built: a packet socket in a guest, such as a DHCP client's, would see one frame for several datagrams.

## The delay of another tenant

The p99 was first measured as 18 ms. As the round trip of 400 pings, on the flood's 4 cores, the median is 19 ms and the p99 31 to 35 ms, **which misses the target of 30.** The build before both changes has 29.5, 30.8 and 34.4 by that method.
The queue accounts for 8 ms, and the rest is presumably the wait for a core at each hop. A limit of 4 ms was not tried: one TCP stream queues for 3 to 5 ms.

## Egress rate

A plain token bucket drops most of a 64 KB frame at once, and needs a burst of a retransmission timeout for TCP to use its rate. That burst would exceed the limit. So the excess waits in a queue of 25 ms.
Not reading the device would need no queue, but would hold the guest's VRRP behind its data.

| limit | one TCP stream | eight | UDP flood |
|---|---|---|---|
| 1 Mbit/s | 0.95 | | |
| 10 Mbit/s | | | 9.95 |
| 100 Mbit/s | 92 | 95 | |
| 1 Gbit/s | 948 | 938 | |

## Broadcasts

A multicast stream used up `broadcast_rate`, and VRRP and ARP with it. Reserving a part of the bucket would have lowered the released burst of one class or the other, so each class has the whole rate.
Within a class, a sender other than the one that took the last token may overdraw the bucket slowly, and the flood repays that.
