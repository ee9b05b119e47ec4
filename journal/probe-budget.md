# Probes at the end of an outage

## Problem

While no reflector answers, a switch advertises nothing, and its learning and reclaiming tasks wait. They all became due in the instant of the reconnection, and their probes share the underlay with BFD.
A link that fails makes its rack announce again, so the overload could sustain itself.

Figures are from `TestPauseOfReflectorsDoesNotMultiplyProbes`: one simulated run of 12 switches at 400 moves/s, which normally send 2,971 probes a second. All datagrams pass one queue of 100,000 packets/s.
A temporary build counted probes by purpose and round, after a pause of 2 s and without that queue:

| probes | count | cause |
|---|---|---|
| the first of each waiting learning task | 1,800 | every switch of the rack has one |
| their three retries | 5,800 | 243 of the tasks, probably those whose VM had moved on, at 8 probes per retry |
| reclaims, twice each | 8,000 | every switch of the old rack probes after every move |

The queue made it worse. Late replies count as misses, so more tasks sent 8 probes per round. The earlier guard against that read the host's run queue, which says nothing about a full link.

## What was tried

| change, each on top of the last | pause of 2 s: mean, peak | pause of 10 s: mean, peak | failed links after 10 s |
|---|---|---|---|
| none | 6,264; 67,135 | 14,408; 933,840 | every switch fails 5 to 12 |
| a token bucket for the 7 redundant probes of a retry, and for a reclaim's first probe | 4,346; 36,940 | 8,388; 131,445 | nearly as many |
| also for the tasks that have waited, and half the burst | 4,127; 15,825 | 3,758; 40,425 | 0 |

The mean is in probes a second from the start of the pause until 3 s after its end, and the peak is over 200 ms. The pause of 2 s failed no link in any row.

I had left the waiting learning tasks unpaced at first, because moves wait for them. That was wrong: a rack announces its recent arrivals again when its links return from standby, and such a frame
settles a task without a probe. A probe that is sent first only adds a reply and its relay.

The wait is at most 500 ms, and a longer backlog is spread over that time. A strict rate would postpone the reclaims of an evacuation of 20,000 VMs by 40 s, and one of them may restore an address.
So the peak still grows with the length of the outage, as the number of moves does. The first probe of an ordinary move never waits.

## Aging

A step of aging covers whole tenant segments. With one of 700,000 VMs on 40 switches, a lab on 8 cores had 109 false detections and a move p99 of 177 ms when that step fell into its load, against none and 35 ms when it did not.

| option | verdict |
|---|---|
| A turn per address, by a hash | every step would scan every tenant segment, 32 times the work of today's |
| Tasks with later deadlines | 200,000 of them exceed the limit of tasks, which would stop learning |
| **A queue of keys** | chosen. It drains at 500 a second, or within three quarters of a pass. The order is the same in each pass, so the interval of an address is too |

The silence is measured by the rack, so the wait does not lengthen the timeout of a VM that has left. In `TestAgingOfLargeTenantSegmentIsPaced` all 8,000 probes had been sent within 250 ms, and now at most 1,000 are.

## Resends of an announcement

A change of timing made `saturation-drops-announcements.yaml` miss a deadline: the first resend after the saturation did not arrive, and the next came a second later. An interval that equals the deadline leaves no room
for one loss. A recent arrival is now resent every 400 ms, but only while a switch serves the rack, so an outage of the reflectors causes no more frames than before.
