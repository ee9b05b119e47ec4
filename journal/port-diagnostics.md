# Why one VM is unreachable

For five ordinary causes, `vm list` said `durable` and `trace` said "delivers": QEMU has exited, the guest's link is down, the host's interface is down, the guest has changed its MAC, and the underlay drops large datagrams.

The kernel's flags tell two of them, and the guest's link for a TAP device or a veth. A QEMU guest whose link is down leaves the host's device up, and an idle guest also sends nothing, so the time of the last frame proves nothing.
So `trace` probes the guest. One probe is a broadcast that only this port gets, because a guest with a new MAC ignores a unicast to the old one. Its answer is then dropped as `source_mac`, which reveals the new MAC.

## Size probes

Steering already has probes with a size, but their answers move flows, and a diagnosis must change nothing. The size probe is a datagram of its own, handled where the decoder has refused one, so it costs the data path nothing.
The answer has the same size: it tests the return path, and amplifies nothing.

The first version sent a small and a large probe together, and behind a packet filter on loopback neither returned. The driver had sent them as one batch, whose total length the filter saw. They now alternate.

## Counters

`/v1/vm/list` has no counters, because callers compare its responses, for example across a restart. `/v1/vm/ports` has them.

Labels `site` and `role` on every series would have changed the released ones, so there is an info metric. Series per tenant segment are per rack process, because a sum over processes would decrease whenever one does not answer.
That makes four series per tenant segment and rack, so they are off by default. They cost the data path nothing: a scrape sums the ports.
