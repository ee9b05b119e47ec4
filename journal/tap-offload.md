# Segmentation offload on the TAP devices

One TCP stream between two guests got 1.4 Gbit/s, a tenth of kernel VXLAN. Three quarters of the receiving rack process's time was one `write` per frame, each of which
runs the redirection, the guest's TCP and a wake-up. [Guest traffic](../docs/guest-traffic.md#figures) has the results.

## Options

These were prototypes on 6 cores, where 0.3 got 1.5 Gbit/s and kernel VXLAN 15.5.

| option | one stream, Gbit/s | cost |
|---|---|---|
| **split after `read`, and coalesce before `write`** | 9.6 | chosen: no datagram, switch or privilege changes |
| carry 64 KB frames as fragments, end to end | 9.5, and twice as much for 8 streams | a format and reassembly. One loss costs 64 KB, and every queue that counts frames grows 47 times |
| eBPF at tc | 12.8 | a second copy of the forwarding rules, in C, and no sealing |
| the kernel's VXLAN | 15.5 | no steering, redirection or lossless migration |

## Roofline

With warm caches, per frame of 1,404 bytes: a coalesced UDP send and receive take 188 + 55 ns, a share of a 64 KB TAP `read` or `write` 60 or 101 ns, and AES-GCM 442 + 374 ns.

| node | ns per frame | bound, Gbit/s | measured, ns per frame |
|---|---|---|---|
| switch | 260 | 41 | 900 |
| sending rack process | 250 | 43 | 1,200 |
| sealed switch | 1,080 | 10 | 2,200 |

The last column is a process's CPU time over the frames of one stream. The sending rack process spends 28% in `sendmmsg`, 21% in TAP calls (over half of it writing ACKs, which
runs the guest's TCP), 9% on checksums, and 25% on the rules of a port, which run for each segment. On 4 cores no process is saturated: six processes share them, and each
is 50 to 70% busy. So the next gains are cores, then the port's rules once per 64 KB frame, and an AES-GCM with VAES, which Go's lacks.

No process is saturated because the stream is limited by its window. `ss` showed the guest's whole send buffer of 4 MB in flight, at a round trip of 3 ms, and each process
ran only 2,000 times a second. One `recvmmsg` took up to 2 MB, and acknowledgements waited behind it in each node.

| one stream, 11 alternating runs of 2 s on a busy host | median, Gbit/s | range | of kernel VXLAN (13.4) |
|---|---|---|---|
| before | 5.9 | 5.2-6.3 | 0.44 |
| checksums with AVX2 | 6.2 | 4.9-6.4 | 0.46 |
| also at most 512 KB per read | 6.6 | 4.9-7.0 | 0.49 |

The ranges overlap, but an earlier series of six had the same total: 5.6 and 6.5. Fixed reads of 4 and 12 messages gave 6.1 and 6.4 against 5.7.
Three later runs of the whole benchmark gave 6.4 (6.3-7.0) against the kernel's 14.3, or 0.45. So the gain is within the variation between series, and the target of 0.6 is missed.

## What limits it

In a later profile the four nodes and two guests used 2.9 of 4 cores, and `sendmmsg`, `recvmmsg` and `epoll` were 56% of a switch. The port's rules were about 15% of the sending rack process, and now run once per 64 KB frame.
That is 4% of all CPU time, below the variation between runs, so its gain alone was not resolved.

I suspected that a node which wakes up waits behind another for a whole time slice. Three alternating runs, the first on a host with heavy steal:

| scheduling of the four nodes | one stream, Gbit/s |
|---|---|
| default | 2.4, 5.7, 6.0 |
| a slice of 100 µs (`sched_setattr`) | 1.6, 5.7, 5.6 |
| a slice of 500 µs | 1.0, 6.2, 6.6, but fewer small packets |
| each pinned to a core | 5.2, 5.7, 5.8 |

None was kept. The final pairs gave 0.37, 0.45 and 0.48 of kernel VXLAN on 4 cores, and 0.33, 0.56 and 0.61 on 8. **The target of 0.6 is missed,** and so are 1.2 with a segmented underlay (1.1) and 1.5 of wireguard-go when sealed (1.0).
Each frame is copied into and out of four processes, and a sealed one is encrypted and decrypted on each of three hops, where WireGuard has one.

A transfer of 10 GB had equal CRCs at both ends.

## Details

- Splitting copies no payload. Each segment's headers overwrite the end of the previous one, which has been sent.
- The receiver verifies each checksum before it coalesces, because the guest then verifies none.
- One segment waits at a time. A sender's segments arrive in bursts of up to 47, so a table of flows was not built.
- A persistent device keeps its offloads and header size after its last close. So `Open` sets both, and `Close` clears the offloads unless a successor has the descriptor.
- An open device cannot gain the header. A handover between a process of 0.3 and a newer one therefore closes the device and opens it again.
