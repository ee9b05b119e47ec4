# Steering apart from withdrawal

## Problem

One timer both moved flows and withdrew an attachment. A withdrawal reaches 1,500 switches, so that timer was cautious: 3 × 50 ms, and longer on a busy host.
A silent link or a dead switch cost 170 to 211 ms in the reference scenario. A link with 20% loss was never avoided, because BFD survives it most of the time.
Outside the lab nothing reported carrier, so a pulled cable cost as much as a silent one.

## Design

A frame asks for an acknowledgement, and the sender avoids a path whose answer is 25 ms late (`docs/protocol.md`, "Steering"). One type, `steering.Monitor`, serves a rack's
links, a switch's links and its tunnels. It replaced the tunnel's `isLate`, its own request times and round trip, and the separate echo intervals of unicast and broadcast.

| decision | rejected | why |
|---|---|---|
| The verdict is computed when a frame needs it | A timer per request | Reasoned. At 3 packets/s per switch nearly every frame is a request, and each timer would be a wake-up of 130 µs at three processes |
| Acknowledgements use the liveness socket, which the driver now reads before frames | The data socket | The same. The socket was already read once per wake-up, only later |
| A bitmap of 10 ms slots | A ring of send times | It gives the oldest unanswered request and the losses in 8 bytes, so each of 1,500 tunnels can have one |
| The stamp takes the header's two reserved bytes | An 8-byte token, as on tunnels | A switch of 83e89df ignores them, and racks use both builds during the upgrade |
| Steering follows the path selection | Replacing the preferred next hop before it, as `isLate` did | Reasoned. The path search starts when the preferred next hop misses an echo, which would then happen only after all had been tried |
| The round trip is the minimum, and is reset by a late answer | A smoothed mean and variance | A sample includes up to 50 ms in the unread socket, and load must not stretch the timeout |
| The losses survive a BFD failure | A fresh monitor per session | 20% loss fails BFD every few seconds, and each return would cost three more losses |
| Consecutive losses count once | Each lost request | A restarted switch would be lossy, and unused for 2 s |
| Carrier is the state of the route to the peer | An `interface` setting per link | It needs no configuration, and an ECMP route stays up while one next hop does |

Wrong at first: any request that a later acknowledgement overtook counted as lost. Two requests can be 0.8 ms apart across a slot boundary, and the simulator's jitter of 0.4 ms
then made a healthy tunnel lossy (`final_mismatches`, 1 of 2,000 seeds). A request now needs a later one by 30 ms.

The new timing also exposed an old defect in a saved scenario. A frame could be 1 s old and still claim an address, although `address_timeout` was 500 ms.

## What each part gains by itself

Simulator, 48 switches, 96 racks, 20 ms between sites, 5,000 background packets/s, one seed. Each cell has the lost probe packets and the lost background packets.

| steered by | blackholed link | killed switch | 20% loss on a link for 4 s |
|---|---|---|---|
| nothing | 98, 7 | 116, 14 | 661, 32 |
| only the rack | 58, 7 | 44, 6 | 346, 13 |
| only a switch's links | 70, 4 | 107, 13 | 321, 15 |
| only tunnels | 102, 7 | 110, 14 | 652, 22 |
| all, without the loss measurement | 26, 4 | 44, 6 | 485, 19 |
| all | 26, 4 | 44, 6 | 36, 0 |

Tunnels gain little here: a kill resets the switch's sessions, so its withdrawal arrives as soon. They matter for a frozen switch, whose late packets the table would not count as lost.
Background traffic gains less than probes. Each sender must lose one frame to learn, and a sparse sender has few others within the 150 ms.

## Against faster BFD

Real processes, the same topology, 24 s with a carrier loss, a blackhole, a kill, a pause and the lossy link. The variants ran alternately, under three seeds, on a
shared host with a load average of 17 to 106 on 32 cores. `bfd_interval` is no scenario key, so each is a build with another default. No run had a violation or a false detection.

| design | outage, max, ms | lost to the lossy link | cores, 160 background packets/s | cores, 5,000 |
|---|---|---|---|---|
| BFD 50 ms | 150 to 167 | 362 to 675 | 1.44 to 1.63 | 2.34 to 2.55 |
| BFD 20 ms | 70 to 110 | 358 to 642 | 1.74 to 2.00 | 2.52 to 2.58 |
| BFD 10 ms | 45 to 156 | 353 to 634 | 2.26 to 2.33 | 2.85 to 3.12 |
| steering, BFD 50 ms | 45 to 54 | 26 to 44 | 1.56 to 1.80 | 2.48 to 2.78 |
| steering, BFD 70 ms | 47 to 55 | 25 to 38 | 1.56 to 1.66 | 2.56 to 2.69 |

BFD at 10 ms matches steering on a quiet host, but load stretches it, as its worst run shows. It does nothing for the lossy link. It costs 0.75 cores for 48 switches whatever the traffic,
which would be about 23 cores for 1,500. Steering costs about 0.15 cores here, in proportion to the packets and up to 100 requests/s per path.

Slower BFD saved nothing measurable at this size. At 70 ms the lease still lasts 500 ms, but every time of the path search grows with the interval, so the default stays.

## Other costs

| measured | without | with |
|---|---|---|
| iperf3 through TAP devices, one stream, three runs, Mbit/s | 843 to 1,030 | 906 to 997 |
| eight streams, each direction | 732 to 1,080 | 808 to 1,130; 166 frames steered in about 2 million, all in one run |
| `BenchmarkForwarding/small`, million packets per CPU second, three runs on the busy host | 1.27 to 1.43 | 1.07 to 1.30 |

The profile gives `steerFrame` under 0.5% of that benchmark, so most of the difference is probably the host, or the five times as many echo replies. It was not resolved.

## A cut-off switch's drops

Before this work, 11 simulator seeds and one real run dropped frames at a cut-off switch although the path worked, only slowly. There were two causes, and one wrong assumption: that silence shows a path to be dead.

| seeds | cause |
|---|---|
| 9 | A failure notice, or a record in flight, withdrew the attachment after the isolation had begun. The fallback required an echo since then, and those were later than 450 ms |
| 2 | The path replies of a next hop came too late, and the switch could not know yet that it was cut off |

Now a withdrawal is final only once a later exchange with a reflector has shown that the switch was connected. A first version also sent into any failed tunnel whose record was up. That made a slow
withdrawal visible as `late_withdrawals` (1 of 3,000 `saturation` seeds), and was undone.

Open: the switch's own link, under more than 250 ms of delay. For a while its inputs equal those of a link that is blackholed towards the rack. The checker demands a send in the first case and counts one
in the second, although promise 5 outranks promise 2. The switch uses the link for 500 ms after the rack last heard it. That fails about 1 of 3,000 `paths` seeds.
