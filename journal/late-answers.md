# A late answer is not an absence

## Problem

The routed reference fabric collapsed in most runs of 0.4. A tester (a model) traced it: the egress verifies each routed destination every 5 s, and gave the VM 50 + 100 ms.
On a busy host the answer came later. The switch then withdrew the live IP and sent up to three broadcasts, and the answer made a new binding. Each late probe thus woke up to 1,500 switches
several times, which made further probes late. With TLS the same mistake failed tunnels: the replies to a broadcast's 1,500 hellos waited 109 to 504 ms in the sender's own data socket.

## Rule

A probe or a handshake counts as missed only once later input was read, and every broadcast search has a budget.

| wait | evidence of a miss |
|---|---|
| a round of a verification | the rack has answered an echo that was sent after the round, and the host's run queue allows no further wait, as for BFD. An answer to any round ends the verification |
| a probe of the gateway's search, unless it is the first for a waiting frame | the run queue allows no further wait. A search that has had no broadcast ends without an ICMP error |
| a hello, the echo that waits for it, a witness of an isolation check | the data socket has been read up to the time at which the reply was due. Steering does not count the handshake either |

The echo is sent only after a round's timeout, so a healthy fabric has no further datagram. Its reply brings the next scan of the tasks forward, so a silent IP is found as early as before.

## Options

| option | result |
|---|---|
| No verification of routed frames | the full-size fabric passed, but an IP that moves silently would be routed to its former owner for minutes |
| One echo with the second round (a prototype) | 100 of 1,331 false withdrawals remained: the eight probes of that round went to a rack that was already late, and a sibling's relay follows no echo. The full-size fabric still collapsed |
| **An echo before each further round, the run queue, and late answers** | below |
| A budget of searches a second | not built: 10 a second on 1,500 switches are 22 million copies, and a small fabric needs far more after the loss of a rack |
| **A budget of copies:** 100,000 a second per switch, a quarter for one network | bounds a scan of a large subnet, which could cause 768,000 a second. It cannot prevent the collapse alone, because 1,500 switches share one host |
| Replies to hellos on the liveness socket, which is drained before the timers | not built: an idle switch reads that only once per BFD interval, so every first packet would wait |
| Postpone a tunnel's failure for up to 1 s during a backlog (a prototype) | 9,766 false detections became 16. The hellos were still repeated, the tunnels still became overdue, and an unused tunnel was never steered around |
| **Shift the departure by the age of the backlog** | the kernel dates each datagram, so a flood delays a detection only by its queueing delay |

## Results

48 switches whose racks answer 200 ms late for 3 s, one run each on 8 cores:

| | false bindings | switches' anonymous MB | lost unicasts | lost broadcast copies |
|---|---|---|---|---|
| 0.4 | 1,331 | 945 to 1,542 | 389 | 2,923 |
| the prototypes | 123 | 1,003 to 1,039 | 49 | 387 |
| now | 0 | 992 to 1,040 | 61 | 320 |

The remaining losses are those of the links, which BFD fails at the step of the delay.

At full size on 32 cores, one run each:

| scenario | violations | false detections | move p99, ms | cores | median switch: RSS, anonymous MB |
|---|---|---|---|---|---|
| `bilvane-routed.yaml`, and 200 busy loops for 5 s from the reflector's restart | 1,336 missed deadlines, no wrong answer | 143 | 1,502 | 15.0 | 81, 50 |
| `bilvane-cross-network.yaml`: the same without those, and with 20 packets a second for other networks | 0 | 13 | 219 | 16.3 | 82, 50 |
| `bilvane.yaml` with `tls: true`, seed 8512 | 0 | 0 | 192 | 17.1 | 65, 33 |

The first had 93 runnable threads 1.2 s after the busy loops had ended, where 0.4 kept over 1,600. Its slowest recovery from a fault took 4.8 s, and no run created a binding.

With every tenth of 500 switches slowed down 22 times, TLS had 55 false detections in 0.4, none with the prototype, and 11 and 12 now. Those 12 began with four slowed switches that missed their BFD, and none with a handshake.
That they had a collection at that moment is a guess.

**Cost.** On a host with a long run queue a silent move of an IP is found later: by 20 ms per round and runnable thread per core, and by up to 5 s per round past 8 threads.
