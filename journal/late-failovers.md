# Failover around the end of an impairment

## Problem

At cbcc8d3, 5 of 100,000 default seeds had `late_failovers`, `late_withdrawals` or `isolated_drops`. That is too rare to judge a fix, so three tools raised the rate.

| tool | result |
|---|---|
| A focus that only made impairments frequent | 2 failures in 6,000 seeds |
| `--focus paths`: failures start or end within 500 ms of an impairment's start or end | 1 in 5,000. I had expected far more |
| The same, with an uncommitted checker whose deadline is 420 ms | 9 in 6,000, of which 6 were one class |

Each failure was then shrunk and run under other seeds. The rates below are from such scenarios, so they say that a class is fixed, not how common it was.

## Bytes from before the delay ended

A stream is in order, so what was sent under 550 ms of delay holds up everything after it for 550 ms more. The stall rule did not fire, because old bytes kept arriving.
A handshake had only its 2 s timeout. And old BFD packets in state Down suspended the next session, in one seed for 2 s.

| option | outcome |
|---|---|
| A shorter OPEN timeout | Not built. It also ends the handshakes of a busy reflector on another host, which the dialer cannot see |
| A second dial beside the first | Not built. It doubles the handshakes exactly when they are slow |
| Close when the stream is 250 ms behind, whatever its progress | Built together with the next row, and passed the scenarios. Dropped, because a congested link looks the same |
| Close when the datagram numbers jump ahead faster than time has passed | Dropped: a full socket gives the same jump |
| Close when a datagram arrives behind 7 later ones | Chosen. Only a fall of the delay, or as much jitter, does that |
| The dialer of a slow handshake sends echoes, and restarts if they are fast | Chosen. A busy reflector does not answer, so it sheds no load onto itself |

Those two and the dropping of old BFD packets were measured together:

| scenario | failing before, of 100 | after, of 60, at a deadline of 420 ms |
|---|---|---|
| `handshake-behind-ended-delay` (seed 3115510) | 88 | 3; none of 100 at 500 ms with the first version |
| `stream-behind-ended-delay` | 81 | 0 |
| `overtaken-bfd-packet` (`late_moves`) | 26 | 0 |
| four more shrunk seeds | 18, 39, 71, 82 | 0 |

Seed 5060 of `lab chaos --switches 50 --duration 30s` had failed on real processes. It failed the same way in the simulator, and still did after those changes: 451 ms of delay on all reflectors, with
80 ms between sites. A dial that began just before the end waited 200 ms before its first echo, and a dialer learned of its peer's close only through the late stream. Echoes now continue across attempts,
and a close is also sent by BFD. That seed now passes, but not at 420 ms. A reduced scenario went from 1 of 24 to none, which is weak evidence.

## A failed switch returns

A late Adjacency, or a change to a feed with an older set, listed a dead switch again for 0.2 to 217 ms (seeds 9049664 and 14050959). `stalled-streams.md` had closed several such ways one at a time.
Now the switch waits 500 ms before it counts a withdrawn one again, unless that has answered an echo: 14 of 60 before, none after. Asking it for an echo was not built, because 1,500 switches would ask.
At first a switch reported itself settled during that wait, and one seed in 4,000 took its initial checkpoint too early.

## Forwarding

| seeds | cause | change | failing before | after |
|---|---|---|---|---|
| 9087839, 14020078 | A round trip of 424 ms, measured under a delay, postponed the next detection | For a miss it counts only up to 100 ms above the most distant site's | 5 and 23 of 60 | 0 |
| 8800114 | All of a rack's switches were isolated, and it chose the slow link | That link ranks lowest | 26 of 60 | 0 |
| 9023166 | The address had timed out, so the flow waited for a new route | Frames follow a timeout's tombstone | 60 of 60 | 0 |
| `--focus extreme` 16003969, 16014199 | At 150 ms between sites, asking a relay takes 300 ms | Frames take the asked switches in turn, before any answers | 51 and 40 of 60 | 0 and 2 |
| `relay-between-distant-sites` | The second next hop had to miss its echo too | Half of the frames guess after the first miss | 47 of 100 at 420 ms | 2 |
| `sparse-echoes-on-long-path` | A reply was expected for a request that a pause in the traffic had never sent | The tunnel keeps the end of the last pause | 18 of 24 | 0 |
| `dead-forwarder-without-reflectors`, 100 switches | Each ingress lost its own first broadcast | A sibling sends a `FailureNotice` | 9 of 24 | 0 |
| 9069018 | A relayed frame named a rack without a path, and the VM returned to the one that the cut-off switch knew | It tries its own record | only that seed | unit test |

Wrong guesses: 9023166 and 9019102 looked like slow path searches, and I planned to discard negative answers that are older than a record. The trace showed `unknown_address`.
In 9069018 the 23 ms blackhole had nothing to do with the drop. Proving every forwarder before a broadcast, in place of the notice, was not built: it adds half as many datagrams again while the reflectors are away.

The notice is bounded by one per switch in 500 ms, and by the survey. If a tenth of 1,500 switches fail without reflectors, that is still about 200,000 datagrams. It has not run at that size.

One saved scenario turned red on the way, and failed 9 of 800 seeds with or without these changes. A sibling's late deletion of an older stay cleared the sweep's mark of a live record whose own tombstone had been
collected, and the switch also returned that record as a correction. Fixing the mark alone changed nothing; both together gave 0 of 800.

## A long run queue

Chaos seed 5057 failed on real processes, ten runs at a time: a gap of 506 ms. An egress was paused just after the reflectors, and two ingresses in turn each took over 200 ms to leave it.
The rack's own detection took 272 ms, so the run queue had probably postponed all of them. A miss waits for the run queue because it starts searches and surveys, but taking another next hop costs nothing, and now does not wait.
In 30 simulated runs with a run queue of 8 and a killed switch, the lost packets fell from 7,102 to 5,474. The longest outage did not change, probably because it is that of the flows that enter at the dead switch.

## The withdrawal of a paused switch

The phases of a switch's BFD packets were already aligned. But its standby reflector in another site hears the last packet one delay later, and its record needs another delay to arrive. `thousand-machines.md` shortened
the time for all reflectors, which left that difference as it was.

Simulator, 32 switches in 4 sites, four pauses per seed, 20 seeds. The figures are the median and the maximum of each seed's longest withdrawal, in ms.

| design | 20 ms between sites | 80 ms |
|---|---|---|
| before | 28, 51 | 88, 100 |
| the distant reflector reports the silence as lag, one delay earlier | 23, 46 | 54, 76 |
| also a tunnel fails after 150 ms instead of 125 | 20, 34 | 50, 75 |

The mean outage stayed at 162 and 192 ms. The last row withdraws nothing sooner: it moves the first detection, from which the figure counts, to where BFD's is. Flows move at the first miss either way.

Lag, unlike a missing switch, withdraws nothing by itself: a reflector must still count 150 ms. Unlisting early was not built, because two lost packets and a lagging local session would then be enough.
The simulator has no run queue here, so it does not show how much of the 110 to 128 ms at full size goes. The site delay there is 10 ms.

## Result

Only the four counters of this file are listed. Each seed ran once.

| runs | commit | failures |
|---|---|---|
| default, from 14,060,000: 4,000 | 008ec5c | none |
| default, from 14,070,000: 4,000 | dd25178 | none |
| default, from 14,100,000: 4,000 | 34ae702 | 14102755 |
| `--focus paths` 3,000; `split`, `extreme`, `aging` and `recovery` 1,000 each | dd25178 | `extreme` 14091945 |
| real processes, 50 switches, 30 s, ten at a time: 5051 to 5060 | 008ec5c | 5057 |
| the same, 5201 to 5210 and 5211 to 5220 | dd25178, 34ae702 | none |

That is too few seeds to show that the default rate of 5 in 100,000 has fallen. Seed 5057 was not run again.

## Open

| seeds | cause |
|---|---|
| 3036617, 14102755, `--focus paths` 14001615 (an earlier generator), `--focus split` 16016846 | The rack sends on a switch with over 125 ms of delay, which has no path to a rack that only its cut-off sibling reaches. The other order would drop every other flow. An exemption was refused again |
| 7701274 | A rack's switches are killed and restarted every 130 ms, and the flow returns to each. Keeping flows off a link for 500 ms after its return would help; it was not built, because aging counts on which links the rack uses |
| 14011237 (10 of 60), 16111571 | The ingress is cut off, and about 100 ms of delay begins on its rack's switches during the detection: 530 ms |
| `--focus extreme` 16004046, and scenarios with 60 to 150 ms between sites | A switch's only reflectors are distant or must catch up first. That takes about five round trips: 520 to 920 ms |
| `--focus extreme` 14091945 | 416 ms of delay on both ends of the sessions ends, at 100 ms between sites: 518 ms. Its scenario failed 43 of 60 seeds before this work and fails all 60 now. A new connection is probably slower there than the late stream; that was not traced |
