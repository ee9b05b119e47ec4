# Mixed packet sizes to many switches

UDP segmentation offload needs datagrams of one size for one destination. With IMIX (60, 590 and 1,404 bytes as 7:4:1) a run ended after two datagrams, and each pass
through the kernel costs 3.2 µs. The target was 400,000 packets/s through one switch to 32 others. [Guest traffic](../docs/guest-traffic.md#figures) has the result, which misses it.

| option | result |
|---|---|
| several forwarding threads | a bare relay got 258, 508 and 623 kpps with 1, 2 and 3 threads. Steering, limits, hold queues and migration copies are mutable, so each would need an owner, and the simulator covers no interleaving. It gives nothing on one core |
| several frames in one datagram | not built: a new format on links and tunnels, with a negotiation for 0.3 |
| **a datagram joins an earlier run of its size, unless it would overtake its own flow** | chosen. One run each, before and after: 196 to 291 kpps for one destination, and 230 to 269 for 4,096 |

Frames of different flows already take different paths, so their order was never kept. Multicast, the guests' control protocols and every datagram without a frame keep their order with all others.

The first table had 1,024 entries. A collision of two flows starts a new run, and so 16,384 entries gave 258 to 277 kpps, which is within the noise.

The wrong guess was that the switch is the limit. It forwards 99% of what the rack process sends. That process is saturated at about 300,000 frames/s of any size:
37% of its time is one TAP `read` per frame, and 39% `sendmmsg`. The switch shows as busy only because it takes smaller batches when it has time.
More threads in the switch would therefore not raise this figure. A multi-queue TAP device, or batched reads, would.

That was not the whole cause either. With one generator the TAP device dropped 0.4% of the frames, so the generator is saturated at about the same rate. But three generators on 10 cores gave 252 to 329 kpps, against 242 to 306 with one.
The rack process spent 46% in `sendmmsg`, and the switch 81%, each on a full core. So the target needs fewer passes through the kernel in both, which means several frames in one datagram.
