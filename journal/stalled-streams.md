# Stalled streams

## Problem

`fault-campaign.md` had 161 seeds with `late_moves` or `late_withdrawals`. After shrinking, 121 still had an `impair` fault, mostly 20% or 50% loss on a
reflector. BFD needs three losses in a row and any stream input extends it, so the session stayed up while TCP waited for a retransmission. That had three effects:

- The reachable set is a union. One reflector's stuck record kept a killed switch in use everywhere.
- A move, or the answer to a join, waited in the active feed.
- With four segments in flight the timeout doubles, so the stream stayed dead for seconds after the loss had ended.

## Options

| design | outcome |
|---|---|
| Close a session by its BFD loss rate | Not built. An overloaded host shows the same gaps, and at 20% loss the evidence comes too late |
| Repeat the unacknowledged bytes in the BFD datagram | Not built. It bypasses TLS |
| A lost switch overrides other reflectors until they confirm it again | Not built. The grace period must cover two site round trips, and one false detection would withdraw a switch everywhere |
| BFD carries the stream offset | Chosen. It costs 4 bytes and no wake-up, and bounds each lossy hop to one detection time |

Lag is only a preference, so a false positive costs a FeedMode message or one flood. A lagging reflector's switches stay reachable unless another reflector is
missing them. Otherwise 5% loss on a site would make all its switches flap.

## Gains

A first version of `--focus loss`, 1,500 seeds:

| change | `late_withdrawals` | `late_moves` |
|---|---|---|
| none | 72 | 76 |
| lagging feeds and records are avoided | 6 | 47 |
| also a stream without progress for 250 ms is closed | 0 | 2 |

I had expected avoidance to be enough. The remaining 47 mostly had no other feed, and were late after the fault had ended.

Each of these fixed a few traced seeds, and was not measured alone:

- A suspended session survives a rise in delay, so its round trip is measured again when it resumes.
- A slow session lags for 2 s after the delay ends, because its old messages are still in flight.
- If every feed lags, one that is current again wins, and then the active one. Falling back to the first brought back a dead switch.
- A staged join stops waiting for a lagging side.

## Failures

- The first offset counted the sender's backlog, so a receiver with a closed window closed its own sessions. `TestClientThatStopsReadingDelaysNobody` caught it.
- **The closing rule broke the start of the reference fabric**, which the simulator cannot show: it has no overload. A busy reflector reads BFD before its 200 readable
  sockets, and closed thousands of healthy sessions. `session-suspension.md` has the two exceptions that ended this.

## Open

One of those exceptions waits 2 s if over 32 KB are outstanding, which is true of most resynchronizations. In a 20-switch scenario with 50% loss on both reflectors (88 seeds):

| timeout for bulk | seeds with `late_moves` | with `late_withdrawals` |
|---|---|---|
| 2 s, and a stalled feed yields to the others (removed again: 58 of 73 seeds had late moves without it) | 69 | 65 |
| 400 ms | 27 | 29 |
| 250 ms | 7 | 4 |

Congestion looked the same to the receiver, and a shorter timeout was not measured under overload.

BFD datagrams now carry a number. A busy peer sends late but skips none, so two gaps within 2 s select the 250 ms timeout. One gap does not, because a partition or a full
socket causes one. The gain is smaller than the table suggests: by 2b84caf that scenario had only 5 failing seeds of 88, probably because digests had shrunk the transfers.

| scenario | failing seeds at 2b84caf | with numbered datagrams |
|---|---|---|
| the one above | 5 of 88 | 3 |
| with 12,000 VMs | 4 of 40 | 1 |
| with 12,000 VMs and `import: all` | 4 of 30 | 1 |

A new session takes five round trips before a join completes. With 100 ms or more of injected delay at both ends, that alone exceeds 1 s.

When a switch changes feeds, the new one's reachable set can be older, and brings a failed switch back for up to a few hundred milliseconds. That is the probable cause of
2 failures in 22 simulated runs of the scenario of `lab chaos --switches 50 --duration 30s --seed 60`, and of one of its two runs on real processes. It was not traced.

## Result

Together with `split-racks.md` and every other change between the two commits:

| seeds | counter | before | at c8fd3f4 |
|---|---|---|---|
| `--focus loss`, 1 to 1,500 | `late_withdrawals`, `late_moves` | 72, 34 at 0ea315b | 0, 3 |
| `--focus split`, 1 to 1,500 | `late_moves` | 81 at 0ea315b | 1 |
| the campaign's 161 seeds, shrunk | either | 161 at dc9bf96 | 2 |
| 100,001 to 105,299 | `late_withdrawals`, `late_moves` | 2, 4 at dc9bf96 | 0, 1 |

Any change shifts the schedules, so a saved scenario may pass by chance. The first two rows are the better evidence.
