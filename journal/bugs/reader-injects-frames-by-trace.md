# A reader delivers any frame by a trace

Found by a tester (a model). Two traces with a copy ID delivered 10 of 10 forged datagrams to a guest. One trace of a request for verification broadcast any frame.

Cause: a trace ran the whole input path on the caller's datagram, and each handler had to test `IsTracing` itself. Two did not, and every datagram without a frame was really sent.

Fix, in `edge/trace.go` instead of those handlers:

- The packet is rebuilt from the fields that select a path, and its frame must be UDP from a VM's MAC. So no other protocol's handler sees it.
- The forwarder runs on scratch queues, which are discarded.
- Only echo requests, link probes and path requests leave.

A trace on a copy of the whole switch would need no such list, but copies tables of millions of addresses. A trace still starts lookups and path searches, as a query of an address does.
It also used up a network's ICMP errors, and no longer does.

Tests: `isolation/reader_injects_frames_by_trace`, `isolation/reader_floods_frames_by_trace`, `edge.TestTraceHasNoEffect`.
`isolation/reader_calls_have_no_effect` gives every operation generated bodies; 0.4 fails it.
