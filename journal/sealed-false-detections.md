# False detections with TLS and sealing

A lab of 160 switches on 4 cores had 2 to 26 false detections with sealing and none without, and once 257 final mismatches ([sealed datagrams](sealed-datagrams.md#what-failed)).

## Method

A temporary build logged each liveness datagram that waited for a handshake, each drop of the layer, each `Advance` that was over 70 ms late, and the state of each failed tunnel and isolation check.
A real-time thread on each CPU watched for stalls of the virtual machine. The unsealed runs kept TLS. The host was shared, and the lab used 2.9 to 3.5 of its 4 cores.

| guess | result |
|---|---|
| the replay window is too short for reordering | no datagram was dropped as a replay |
| BFD waits for a handshake | only while a node starts, before its session is up |
| the virtual machine stalls | no CPU stalled for 40 ms |
| unsealed runs have none | the first had 10, so two runs had been too few |

## A busy reflector looked like a lossy path

Those 10, and most of a sealed run's 9, were new sessions with the restarted reflector. Their switches had ended them: "the handshake has waited for 76 ms, but an echo took 34 ms".
A dialer starts again when echoes are faster than its handshake, and a reflector that was behind with its input withheld its replies to prevent that. This failed in three ways:

- After 200 ms without replies, the first one counted as the recovery of a lossy path, which restarts an attempt at once.
- TLS handshakes wait in the task queue, for a reload of the certificate. That is no unread input, so the reflector answered.
- TLS and the OPEN exchange were one step, so the time in that queue counted against the latter.

Each restart costs the reflector another handshake. Now it answers with a busy flag, a queued handshake makes it busy, and the end of TLS is a step.
Making each busy reply a step would be simpler. But a reflector at peak load is busy so often that a stream in TCP's backoff would hardly ever be restarted.

| seven restarts of a reflector in 30 s | abandoned handshakes | slowest resync, s | false detections |
|---|---|---|---|
| before, sealed, one run | 57 | 1.85 | 15 |
| after, sealed, six runs | 0, 0, 0, 1, 1, 4 | 1.19 to 1.65 | 0, 0, 6, 2, 1, 0 |
| after, unsealed, two runs | 0, 0 | 0.92, 1.45 | 0, 0 |

## The isolation check did not wait for handshakes

Its 8 witnesses are random, so most have no session. Their echoes took two round trips, and the check waits for one and 100 ms. A switch that then counts itself in the minority
puts its links on standby until the next check. That fits the 257 mismatches, but they did not recur, so it is not proved.

A reply to a hello shows a two-way path as an echo does, so it now counts as the answer. Extending the check instead would have delayed the detection of a real partition.

| 150 ms between sites, one run each | checks that ended below two thirds | below half |
|---|---|---|
| before | 638 | 193 |
| after | 1 | 1 |

## What remains

Two runs of the original scenario with both fixes had no false detection and no violation. Other runs had these:

- A switch that waits 100 ms for a core loses its links, if the run queue is short by the time that the rack process reads it. One run had 15 such detections. No datagram had waited for a handshake.
- The first use of a tunnel can fail it. Both cases that were traced had no reply to their hello after 175 ms, and in one the sender had itself been 73 ms late.
  The lab makes that likelier than a network would. Its delay is above the layer, so the request waits for half a round trip and a wake-up before its hello even starts.
