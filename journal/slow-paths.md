# Deadlines on slow and split paths

## Problem

At 2b84caf, 5 of the default seeds 3,000,001 to 3,030,000 missed a deadline, each for another reason. One seed says nothing about a fix, because any change shifts
the schedules. So the two causes that involve delay were turned into scenarios that fail often. They had been far from rare: the generator only seldom draws a delay
between 100 ms and the checker's limit of 125 ms.

## Learning over a slow link

A hypervisor sends RARP at 0, 50, 200, 450 and 800 ms, and the rack starts again whenever its links change rank. Each RARP invalidated the outstanding probe. With a round
trip of 220 ms, hardly any answer counted.

| design | 110 ms on 12 links | 112 ms on a site |
|---|---|---|
| before | 183 of 200 seeds fail | 22 of 200 |
| the last invalidated probe still counts, and so does the first retry | 53 of 200 | 0 of 200 |
| the last 8 count, if the answer took 80 ms and the mesh is complete | 0 of 400 | 0 of 400 |

| rejected by reasoning | why |
|---|---|
| The rack marks the repeated rounds | A stock hypervisor does not |
| Recognize a repetition by its offset | Jitter and the rack's restarts break the pattern |
| Backdate the number by half the round trip | The delay may be in one direction, and the number would then precede the stay |

The new scenarios also showed two wrong orders. Neither went through an invalidated probe.

| seen | cause | fix |
|---|---|---|
| 1 of 1,600 seeds, 60 ms on 3 racks | Two consecutive tasks drew the same 19-bit nonce, so a late answer confirmed a new number | Nonces count up. Then 0 of 800 |
| 1 of 600 seeds, 110 ms and only racing moves | The VM had left before its RARP arrived, visited other racks, and returned for the probe | A slow answer is rejected if another rack's number is less than twice as old. Then 0 of 600 |

One failure before and none after is weak evidence of a rate. The first cause was confirmed by logging the nonces; the second is inferred from the timeline.

## A rise of the delay

A step of d makes a gap of 50 ms + d between BFD packets. Above 100 ms every session of a site failed. A switch with unacknowledged routes then closed them, and needed five
round trips of 230 ms.

| design | 115 ms on a site |
|---|---|
| before | 36 of 40 seeds fail |
| Close 300 ms later, in case the session resumes | Not built. Resuming takes two slow round trips, a join one more, and it would use up the margin of promise 5 |
| Subscribe to joining tenant segments before the replay ends | Not built. It saves one round trip of five |
| Sessions detect after 180 ms | 0 of 40 |

That alone would delay the withdrawal of a paused switch by 30 ms. So a reflector still stops listing a silent switch after 150 ms. Over 6 seeds the withdrawal took
19.5 to 26.8 ms before and 19.0 to 26.5 ms after. Links still detect after 150 ms.

## Single seeds

Each has a scenario in `internal/lab/sim/testdata` that fails at 2b84caf.

| scenario | cause | fix |
|---|---|---|
| `delayed-packets-revive-link` | Old BFD packets brought up a link that had been cut; 4 seeds had this cause | The switch changes its discriminator at each failure. Waiting for a `PathRequest` would have cost one more one-way delay |
| `proof-with-sparse-traffic` | Use extended the proof of a switch that no reflector heard, and broadcasts ask for an echo only every 250 ms | The proof ends 400 ms after the answered request, and frames to such a switch ask every 50 ms |
| `route-before-first-status` | Routes were abandoned while a new session waited for its first Status | They stay while any session's BFD is up |
| `one-answer-before-standby` | The link became standby between the answer to a retry and the second probe | The answer to the first retry confirms the first number |
| `claim-over-damped-link` | A sibling saw every link down because the record was damped, and withdrew each new claim | A claim restarts that timeout |
| `old-arrival-heard-while-cut-off` | Only the arrivals of the last 5 s were announced again | So is any that no active link has carried |

Wrong guess: seed 3036617 looked like a tie between two minority switches. Ranking the slow one lower changed nothing, and was removed.

## Checker corrections

Each was reviewed separately, and has a test in which the counter still fires.

| false violation | rule now |
|---|---|
| A flow to an unmanaged VM was late although its move was exempt | Both deadlines start together |
| A flow was late 83 ms after its cut-off ingress was killed, or just after a restarted ingress began to serve | The deadline starts again when no ingress lacks a path |
| Loss on the far link of a split rack ended the exemption of a move | A lossy link remains a choice of the LAG |

## Result

| seeds | at 2b84caf | later |
|---|---|---|
| `--focus split`, 2,300,001 to 2,302,000 | 10 late | 2 at 5747361 |
| default | 5 late in 30,000 | 4 in 24,000 from 3,100,001, before the 180 ms; 2 in 15,000 from 3,200,001, at 5747361 |

The default rate has not measurably changed: these counts are too small, and the causes that remain are other ones.

## Open

| seeds | cause |
|---|---|
| 3115510, 3117727, `--focus loss` 20232, `--focus extreme` 1075 | A withdrawal is late by 28 to 112 ms after heavy loss, delay or a pause of every reflector ends. A new session needs several round trips, and probably waits behind a delayed OPEN, which only a 2 s timeout covers. A shorter one was not tried, because it needs a test under overload |
| 3207324, 3207491, `--focus loss` 20158 | A move needs a reconnection or several probes over hops with 75 to 101 ms of delay |
| 3120690, `--focus split` 2301018 and 2301042 | A partition splits the rack. In the first, the link became standby between the first answer after a lookup and the second probe. The others were not traced |
| 3036617 | The rack prefers a slow link to a cut-off switch that shares the destination |
| `--focus extreme` 928 and 2502152 | Finding a relay takes over 500 ms at a round trip of 150 ms |

Without faults, `site_rtt: 300ms` passed 60 seeds. At 400 ms, 4 of 60 ended with a next hop missing, probably because echo replies older than 450 ms are discarded.
