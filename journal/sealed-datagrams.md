# Sealed datagrams

Whoever could forge a source address could inject frames, announce VMs or take a session down, and guests' payloads crossed the underlay in the clear.
[The protocol](../docs/protocol/sealing.md) has the result.

## Where it sits

It is a layer between the driver and the state machine, like TLS. No state machine sees a key, and the simulator runs without it. The price is that the simulator
finds none of its bugs: both faults below were found by a lab of 160 switches, and by no unit test.

## Fitting 68 bytes

A type, a counter and a tag need 21 bytes, and the largest header already had all 68.

| option | why not |
|---|---|
| a field-by-field format of its own | a second codec for 20 kinds, which every new field must follow |
| a tag of 12 bytes | still 8 bytes too long for a broadcast |
| fewer racks per broadcast | costs every unsealed fabric more datagrams |
| **rewrite the 16-byte prefix as 7, omit two implied fields, and split the two rare headers that remain** | chosen. The fields are copied as bytes |

The counter has 32 bits, and a session is renewed at half of them. That is simpler than reconstructing the high bits.

## Keys

A key from the two start values alone would need a replay window for every earlier process of a peer. So each handshake has fresh values from both ends, and the
responder uses a session only after the initiator has. A key without a round trip needs synchronized clocks, or start values from the reflectors. Neither holds in every fault.

Everything is encrypted, also on links. Authentication alone would save about 0.2 µs per full frame there, by the microbenchmark, but is a second format.

## Turning it on

Three modes are one too few. A node in `accept` cannot know whether a peer that it has never used is `off` or `require`, so one of the two loses its first frames.
Sending both formats risks a duplicate. `prefer` is the step between, as in MongoDB's TLS modes. A secret needs no such step: a node that has two renews all its sessions
with the higher, the idle ones too, before the older is dropped.

The pause between two steps was 1.5 s of the operator's clock. A switch that was stopped for 2.2 s in `accept` had no session when its reflectors went to `prefer`, and they dropped
6 datagrams. The pause is now three rounds of 500 ms, each of which ends when every node has answered. Four stops of 0.7 to 5 s, in different roles and steps, then dropped none.
A peer that stalls for over 500 ms during a first handshake still loses the datagrams that wait for it.

An inventory of 0.3 and a new one look alike, so the secret's number tells them apart. Secret 1 is created only with an authority, and `auto` requires sealing only if that exists.
`--new-secret` starts at 2, so files alone never turn it on.

The secrets were first PEM blocks inside the certificate file, so that the released installation steps would copy them. Two bug scripts failed: a certificate from a
second authority brought another secret, and cut its node off. They now have a file of their own.

## What failed

The lab had 160 switches in 4 sites, 150,000 VMs and five faults, on 4 cores.

| state | unicasts lost of 53,352 | false detections | violations |
|---|---|---|---|
| unsealed, two runs | 63, 75 | 0, 0 | 0, 0 |
| first version | 912 | 0 | 7 |
| an attachment record makes an idle session wait for a handshake | 1,050 | 2 | 5 |
| the same, with 150 ms between sites | 1,077 | 3,474 | 6 |
| handshakes reach the lab's emulator outside its own calls; echo timeouts start after the handshake | 52, 66 | 2, 26 | 257, 0 |
| the same, with 150 ms | 106 | 4 | 0 |

- The first guess was a real fault, but not the one in the numbers: a restarted switch cannot open the first datagram of an idle peer, however much later that comes.
- The losses were the lab's. The layer sent its hello through the emulator from inside the emulator's `Send`, which reused the buffer of the datagram that was about to be held.
- At 150 ms the first echo of each tunnel took two round trips, which is its timeout.
- The 257 were final mismatches: a link was withdrawn for half a second during the final check, a second after a session's false detection. The cores were saturated. That run's history was not kept. [The second look](sealed-false-detections.md) found two defects that fit.

A switch without reflectors gets no attachment record, so it lost one frame for a restarted peer: 10 and 12 of 20 switches did in `cut_off_switch_loses_first_sealed_frame`.
The others had been among the witnesses of the restarted one. Two remedies were not built:

- A handshake before each datagram for an idle peer, while there is no reflector. Every sparse flow and broadcast would take another round trip and three more datagrams throughout an outage.
- Sending the datagram again when the peer's hello names it. The old process may have delivered it, and a replayed recording would ask for the same.

The repair is at the other end. The restarted switch knows which switches no reflector hears, and starts the handshakes with those, in 8 rounds of 250 ms. A healthy fabric sends nothing more.
A cut-off switch that has no data path to it during those 2 s, and gets one before it gets a reflector, still loses one datagram.

Those runs used 3.2 to 3.3 cores sealed and 3.0 to 3.3 unsealed, but so near saturation that says little.

One run of the [reference fabric](feed-interval.md) with `tls: true` had 18% more CPU time, 15,423 false detections and 3 late broadcasts. It was not traced.
The examples are bursts of one switch's tunnels, which fits the first broadcast to hundreds of peers, each with a handshake. Unlike an echo's reply, that of a hello arrives on the data socket, which is not drained before the timers run.
