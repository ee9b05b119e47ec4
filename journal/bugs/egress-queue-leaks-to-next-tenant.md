# The egress queue of a detached VM reaches the next tenant

Found by a tester (a model), with no fault: at 100 kbit/s, 16 of 30 routed datagrams reached the network that got the VNI next. A reviewer (a model) showed the same for 28 of 30 bridged broadcasts, without any network.

Cause: the queue went on draining at its rate after the detach, for up to 2.6 s.

| option | result |
|---|---|
| compare the network at the release | misses the bridged frames |
| discard the queue | loses frames in a migration, whose source is detached too |
| **send it at once** | exceeds the rate by one queue, once. A guest cannot detach itself |

A queued frame of a port that stays is dropped if the rack has meanwhile learned another network for it.

## The other queues

| queue | bound | now |
|---|---|---|
| a switch's frames without a path or a known destination | 500 ms | dropped if the sender has been deleted, or the network that routed them has lost the subnet. The next tenant may use the MAC that they wait for |
| the gateway's searches | 3 s | [keep their network](held-packets-leak-to-next-tenant.md) |
| multicast in a switch or a rack | seconds under load | a port gets no frame that entered the fabric before its attach |
| a migration's queue at the destination | 5 s | unchanged: it ends with the port |
| a migration's copies | 5 s | unchanged: only the old rack's answer to that same frame releases one |
| datagrams that wait for a handshake, sockets and the underlay | | [a unicast has a send time](../dated-unicasts.md) |

Tests: `isolation/egress_queue_leaks_to_next_tenant`, `isolation/bridged_egress_queue_leaks_to_next_tenant`, `rack.TestDetachEmptiesTheQueueAtOnce`, `rack.TestQueuedFrameKeepsItsNetwork`,
`edge.TestHeldFrameDoesNotOutliveItsSender`, `edge.TestHeldRoutedFrameDoesNotOutliveItsSubnet`.
