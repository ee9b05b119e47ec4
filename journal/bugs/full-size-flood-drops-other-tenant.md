# A flood of full frames drops another tenant's

Found by a tester (a model): a tenant with 200 datagrams a second lost 2% to 9%. Cause: shedding began at 8 ms of waiting, which is all that the socket holds of full frames at 10 Gbit/s. The kernel then dropped anybody's.

The driver now reads the buffer's usage during a backlog, and shedding also begins by that. Runs of 5 s, with all nodes and the flood on 4 cores of a busy host:

| shedding from | overflows of the socket | lost of about 940 |
|---|---|---|
| 8 ms only | 43,320 | 82 |
| half of the buffer | 128 to 302 | 0 to 2, in 8 runs |
| an eighth | 0 to 113 | 1 in 5 runs |
| **three quarters, or an eighth after 50 ms beside another tenant** | 0 to 581 | 1 each in 4 of 14 runs |

A plain eighth would also drop from a burst of 1 MB, such as the frames that a switch has held, and from the backlog of a pause.

Later runs, on a busier host and after [a further fix](short-pause-drops-buffered-frames.md), lost up to 6, and one that shared its 4 cores with two other scripts lost 23 of 899.

**Partly open.** The buffer still overflows when the switch waits about 7 ms for a core, which no rule of its own can prevent. That needs a socket per tenant, or a sender that is told to slow down. The script is listed as intermittent.

Cost, with the fix of the reads, in two alternating runs: one TCP stream 5.8 and 6.4 Gbit/s against 5.5 and 6.5; a flood of small packets 0.97 and 1.09 of the kernel's rate, against 1.10 and 1.13.
Tests: `isolation/full_size_flood_drops_other_tenant`, `shedding.TestFloodOfFullFramesLeavesRoomInTheBuffer`.
