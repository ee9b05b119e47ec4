# Missed forwarding deadlines that stay open (K49 to K56, K58 to K60)

Found by the simulator, and K56 on real processes. Two fixers (models) examined them. Each scenario is in `journal/open`, and is an expected failure. "Not built" means that no code was tried.

| row | scenario | result |
|---|---|---|
| K49, a new session takes five round trips | `reconnection-at-long-round-trip` | `dial-behind-ended-delay` failed for [another cause](cut-off-switch-sends-on-one-way-link.md), and passes. The handshake is unchanged: [sending Hello with the OPEN](../late-moves.md) saves one round trip, but lets abandoned connections replace the live one |
| K50, a side of a split rack learns an unmanaged VM late | `siblings-restart-in-control-partition`, `split-rack-announces-on-one-link` | The first needs every reflector to lose the attachments, so only the rack knows both switches. An announcement on a second link is a second copy of a gratuitous ARP, which two switches could both flood. A safe repair needs a new link message, with which the rack names the siblings or announces without a frame. [Fixed since](split-rack-announces-on-one-link.md) |
| K51, a switch with absent or slow reflectors sends to a failed attachment | `last-known-path-with-slow-reflectors` | Two causes are fixed: a [one-way link](cut-off-switch-sends-on-one-way-link.md) and a [useless hold](hold-delays-last-resort-past-deadline.md). In the rest, a switch that is cut off behind a slow link has the same inputs, and promise 5 forbids its drop. `dense` 20000423 shows it on the switch's own link |
| K52, a rack sends on a slow switch without a path | `rack-prefers-slow-switch-without-path` | A partition splits the rack, and only the minority's switch reaches the destination. A rack ranks its links for all destinations at once, and the other order would drop the flows to the majority. A repair needs a ranking per destination, which a rack does not know. Not built |
| K53, two relays, or a relay without racks | the script `forwarding/path-through-two-relays-is-not-used` | A second redirection would end the argument that no packet visits a switch twice, unless the header lists the path. The endpoint of a switch is known only from its attachments. Not built |
| K54, a pause over 500 ms at long round trips | `failover-at-long-round-trip` | Paths that fail together are now [tested together](sparse-broadcasts-in-partial-partition.md). A search still takes two to three round trips: 520 ms in the scenario, which 0e3c786 fails as often. Sending on two paths meanwhile would duplicate frames |
| K55, a sparse flow of broadcasts under random loss | `sparse-broadcasts-under-random-loss` | The partition case [is fixed](sparse-broadcasts-in-partial-partition.md). A retransmission would need every egress to remember what it has delivered, or it could duplicate. Not built |
| K56, gaps of 576 ms and 520 ms on real processes | none | Not reproduced. The longest outage of seed 95005 with 50 switches is 171 ms in the simulator and 219 ms on real processes, against 165 and 166 ms at 0e3c786 (one run each, on 8 cores). That seed now has 494 late moves on real processes, and none at 0e3c786: every reflector loses its disk, and joins wait 15 s for an absent one. `joins-wait-for-dead-reflector` shows that wait |
| K58, a burst of new addresses | `creations-beyond-the-burst-rate` | Offers during the burst would repeat the reconciliation that [made the cold start collapse](../tenant-bursts.md), which only a full-size run can judge. Not built |
| K59, slow and lossy sessions | `move-over-slow-lossy-sessions`, 4 of 30 timing streams | A retransmission at that round trip takes a large part of the deadline. The 2 s timeout of a stalled transfer has no scenario, and [a shorter one](../stalled-streams.md) needs a run under overload. Not built |
| K60, stays shorter than the link's round trip | `stays-shorter-than-link-round-trip` | Only an answered probe shows that an unmanaged VM is present. Advertising without one would let an older location win. Not built |

## The share of the forwarding fixes in missed deadlines

`evpn lab sim --focus dense --seed 20000000 --count 1500`, in seeds. Any change shifts the timing, and about 5 to 10 seeds with it.

| build | missed a deadline | with `late_withdrawals` | wrong answer |
|---|---|---|---|
| 0e3c786, with its checker | 29 | 3 | 2 |
| be62fae | 47 | 7 | 0 |
| be62fae without 05d13ca, 286ad02, e0fd5ef, ac290c6 and the switch's part of fa66b00 | 43 | 4 | 1 |
| after the fix of the hold | 43 | 2 | 0 |

So the rise since 0e3c786 remains without the forwarding fixes. It is in `late_moves`, 40 seeds at be62fae against 26, which were not traced one by one.
Six of the seven `late_withdrawals` at be62fae were K51. Three of those pass under the checker's earlier, wider excuse, which 64a84e9 narrowed, and four since the hold was removed.
