# From 96 machines to 1,000

[A later section](#the-reference-scenario-on-12-to-1000-machines) describes the machines. Every figure is from one run, of a commit before 0.3.

## Six faults from outside, on 96 machines

One load of 110 s has a site partition, 1% loss, a switch host lost silently and restarted, an empty reflector, a power loss on all reflectors, and stepped clocks.
No run had a wrong answer. A temporary build counted the bytes that each function sent, per second.

| change | late moves | all reflectors serve again after | what the bytes showed |
|---|---|---|---|
| none (2b84caf) | 22,869 | 9.5 s, and the last switch 8 s later | 1,016 MB of attachments in one second, after 2,400 links had failed together on about 30 hosts. I did not find what stalled them, and added a UDP probe to later runs |
| packed rows (`wire-format.md`); active feeds synchronize first | 6,126 | up to 11 s, and the last switch 1 s later | each reflector pulled from every peer a second time when that peer began to serve, and waited for those pulls: 5 s |
| the second pull waits until the reflector serves | 256 | 7 s | the restarted host's 25 switches receive 30 MB/s for 10 s. I took that for the limit of its link; see the last section |
| hosts of switches have 4 cores instead of 2 (6658a00) | 0 | 4.5 s at most | not counted |

The third run also had rack hosts of 4 cores instead of 2, and other commits landed between the runs, so these are not pure gains.

- **The second pull.** A reflector that has merged every peer's table after its uploads holds what the first one to serve holds. It still pulls again, afterwards. With a peer missing, it waits as before.
- **Not solved.** For 3 s after all reflectors restart, ordinary changes run at about 15,000 a second and go unfiltered to every active feed. That is 450 MB/s, which fails links.
- **Not solved.** When a site's partition heals, its hosts of 2 cores with 25 switches stall for longer than BFD allows. A rack on another host cannot see their run queue.

## 1,000 machines

The lab needed no change. All 1,000 reduced histories arrived, 26.6 MB in all.

The test network drops the tunnel between two machines that have been silent for 30 s, so a probe on each machine sent one UDP datagram to every other per 20 s. It also measured the network:
in the 60 s of load it lost up to 0.7% a second, and round trips reached 3.7 s. The network's own monitoring listed five machines that hundreds of others could not reach, from before the load until after it.
The probe may have contributed to that. There was no second run to tell.

## A distant site

With three sites 150 ms from the others, 12 machines reported 30,891 false detections, without two histories that I failed to copy, and histories three times as large. A switch assumed for an unmeasured tunnel the round trip to its most
distant reflector, which may be in the next site. The first echo to any farther site then timed out. The lab's own `site_rtt` is equal for all pairs, so neither it nor the simulator could show this.

Reflectors now report their longest round trip in the mesh. The same run then had 15 false detections, and its longest withdrawal fell from 277 to 188 ms. Learning it from the tunnels was rejected without a run: one stall would lengthen detection for good.

## The withdrawal of a paused switch

The target is 30 ms above the largest one-way delay, 70 ms here. In the slowest case on 96 machines, a tunnel detected the pause after 145 ms, a reflector suspended its session 36 ms later, and the last switch
followed after 67 ms more, 40 of them on the wire. Reflectors must detect the failure themselves, because one tunnel's or link's failure does not show that a switch is dead.

Two alternatives ran in the simulator: 32 switches, 80 ms between sites, four pauses, three seeds. Each is a change of one line, and neither was committed.

| design | withdrawal max, ms | outage max, ms |
|---|---|---|
| unchanged | 89, 91, 85 | 200, 200, 202 |
| a reflector unlists a switch after 112 ms of silence instead of 150, with no allowance for load | 73, 82, 82 | 191, 200, 196 |
| `bfd_interval` of 25 ms | 79, 86, 91 | 116, 121, 125 |

Neither meets the target. The first gains 9 ms on average, and two lost packets would withdraw a working switch. The second doubles the wake-ups that limit a crowded host. It does cut the outage, and can be configured.

## What would limit 10 times the switches and sites

By reasoning from the measurements above, for 15,000 switches, 120 sites, 18 million addresses and 4,000 moves/s.

| limit | at the reference size | at 10 times | design |
|---|---|---|---|
| A move goes to every switch that imports its tenant segment, on three feeds | 33 MB/s in all; per switch it grows with the largest tenants | 100 times the bytes, and 4,000 changes/s on each switch | Import the few largest tenant segments on demand: subscribe to a MAC at first use, and let its old rack redirect meanwhile. Send standby feeds digests instead of changes |
| Every switch holds every attachment | 9,000 records; a lost host changes 150 | 90,000 records, and 10 times the failures to 10 times the sessions | Subscribe to racks with the tenant segments. Flood only the set of reachable switches, one bit each |
| The reflectors' full mesh | 276 sessions; adjacencies are relayed over all, 25 MB/s under 1% loss | 28,680 sessions, and 1,000 times the relays | Two levels: the sites of a region peer with three regional reflectors, which form the mesh. Records are versioned, so relaying needs no new rule |
| Every reflector holds every address | 250 MB; after a joint restart each pulls from 23 peers | 7 times the memory, but 100 times the comparing | Shard the regional reflectors by VNI, and pull from two peers once one has a complete table |
| The ingress replicates a broadcast | up to 1,500 copies | up to 15,000 copies from one core | One copy per site, which a switch there replicates. The names of the racks, which fence the election, travel in it |
| BFD shares a thread and a queue with bulk data | false detections whenever a link is full | the same, more often | Its own thread, packets marked for priority, and a transmit interval that an overloaded node raises before it is late |

## The six faults again, on hosts of 2 cores

One run each. The VMs' speed differs between runs.

| commit | late moves | false detections | restarted host's last table | where moves were late |
|---|---|---|---|---|
| fd4a355 (`reflector-outages.md`) | 846 | 12,887 | 15.3 s | only on the restarted host |
| d55737c | 2,381 | 53,211 | 11.0 s | 4 on that host, the rest after the restart of all reflectors |
| with a longer detection time requested by a crowded, unserved switch | 659 | 5,940 | 13.5 s | only on the restarted host |

- **The healed site no longer makes moves late,** in any of the three. It still has false link failures: 248, 840 and 1,524 detections.
- **After all reflectors restart,** every switch of a host has work at once, and the racks' hosts cannot see that. Each false link failure sends a record to every session, which feeds the overload: 11,000 link detections in one second at d55737c.
  The slack of `overload.md` needs several late intervals first. A switch knows in advance, because it has no reflector, so it now raises its advertised BFD interval then. False detections in that phase fell from about 52,000 to 2,900.
  It costs 200 ms of detection while a crowded host has no reflector. Peers on the same host are not asked, so one machine is unaffected.
- **Wrong guess: the restarted host is limited by its link.** I had written that, and shortened the rows of a copy for it. A plain TCP transfer of 241 MB to that host took 2.0 s and 3.2 core-seconds.
  During the restart the host had no idle time: switches used 1.0 core, the tunnel 0.3, and 0.3 was stolen. About half of all time was in the kernel. It received about 300 MB, or 17 bytes a record, where I expected 13.
  Not tried: a profile of those switches, and keeping a standby feed from sending the table too while the active one is suspended.

## The six faults with the protocol of markers

One run each. The hosts of reflectors and racks had 3 cores.

| commit | late moves | late broadcasts | false detections | restarted host's last table | all reflectors serve again after |
|---|---|---|---|---|---|
| f5ededd | 5 | 1 | 1,717 | 10.2 s | 4.8 s |
| 91dfaaa | 0 | 1 | 1,674 | 7.1 s | 3.4 s |

- **The restarted host** used 10.2 core-seconds in the first run, 550 ns a record, of the one core that the tunnel left. A profile of 25 switches that restart on one core has no dominant part: receiving and staging 35%,
  installing 17% with the lab's history, and within those, page faults 10%.
- **Most of its new sessions were suspended in the first second.** A process waited for its core longer than the 350 ms that it had asked for, and a suspension repeats the open joins. A switch without a table now asks for 1 s.
  On one core of a busy machine the suspensions fell from 35 to 0 and 2. The last table took 8.7 s before, and 7.9 and 9.8 s after, so **the gain in time is within the noise.**
  A faster load of tables and the queue of joins (`scaling-dimensions.md`) landed between the two runs too, and the VMs differed.
- **The late broadcast** of each run is exactly two lost packets under 1% loss, 1.1 and 1.2 s apart, in a rack that was due no other. `closed-excuses.md` explains why it stays counted.
- The false detections were not attributed.

## The reference scenario on 12 to 1,000 machines

Each column is one run on AMD EPYC VMs, whose speed differs by up to a factor of two. Their network is a user-space tunnel with MTU 1500, which carries
a few hundred Mbit/s per host and uses its cores. The 12 sites share four or five zones that are 10 to 80 ms apart (round trip).
`site_rtt` is 0, `path_asymmetry` is 2ms, and the commands are those of `docs/multi-host.md`.

| machines | 12 | 96 | 96, smaller | 1,000 | 12, one zone 150 ms away |
|---|---|---|---|---|---|
| hosts of switches | 12 of 8 cores | 60 of 4 cores | 60 of 2 cores | 963 of 1 core, 1 of 4 | 12 of 8 cores |
| hosts of reflectors; of racks | the same | 24; 12, of 4 cores | 24; 12, of 4 cores | 24; 12, of 4 cores | the same |
| switches per host | 125 | 25 | 25 | 1 or 2 | 125 |
| commit | 6658a00 | 6658a00 | d55737c | 74a6c8c | 6658a00 with bd80a9f |
| violations | 0 | 0 | 0 | **19 `final_mismatches`** | 0 |
| startup, s | 70 | 39 | 80 | 158 | 50 |
| move p50 / p99 / max, ms | 82 / 119 / 239 | 84 / 115 / 176 | 88 / 133 / 303 | 91 / 209 / 411 | 122 / 142 / 181 |
| move p99 during a resync, ms | 137 | 119 | 192 | 178 | 146 |
| detection to last switch, max, ms | 135 | 103 | 136 | 187 | 188 |
| outage, max, ms | 186 | 188 | 189 | 188 | 267 |
| false detections | 11 | 0 | 233 | 4,105 | 15 |
| CPU of all nodes per switch, millicores | 12.6 | 12.8 | 13.0 | 15.9 | 13.1 |
| RSS of the median switch, MB | 47 | 47 | 46 | 47 | 47 |
| reduced histories, MB | 22 | 23 | 24 | 27 | 23 |

The outage meets its target of 250 ms above the largest one-way delay. Move p99 misses the target of 50 ms above that delay, and detection to the last switch that of 30 ms.
A move between distant zones that joins a tenant segment, or is batched for up to 42 ms, uses the margin. At 6658a00 the longest withdrawals are those of paused switches, which each reflector must detect
itself, and failed links take 44 to 68 ms. On the smaller hosts a paused switch takes up to 77 ms, and one link took 136.

On 1,000 machines all five promises held. The mismatches are three pairs of hosts that did not use each other as next hops, and the network's own monitoring
listed each pair as unreachable from before the load until after it. A UDP probe between all hosts lost up to 0.7% a second during the load, with round trips of up to 3.7 s.

## The six faults, one by one

The reference load for 100 s on 96 machines, in one run at 91dfaaa. Each of 60 machines of 2 cores has 25 switches, and those of the reflectors and racks have 3 cores.
Startup takes 64 s, and the reduced histories 47 MB. There is no wrong answer, no late move and 1,674 false detections.

| fault | move max, ms | last table, s | `recovery_s` |
|---|---|---|---|
| a site is cut off for 5 s, and heals | 849 | | 1.7 |
| 1% loss on every host for 10 s | 342 | | 0 |
| a host of 25 switches is cut off silently, loses power, and restarts 5 s later | 178 | 7.1 | 7.1 |
| a reflector's host loses power, and restarts with an empty disk | 252 | 2.0 | 0 |
| all reflectors' hosts lose power for 4 s | 305 | 3.4 | 3.6 |
| the wall clocks of 40 hosts step by 30 s, forwards or backwards | 163 | | |

The maximum covers the switches that a move could reach, whereas `recovery_s` exempts none.

**The run has one `late_broadcasts`,** during the loss. A rack lost two background broadcasts that were sent 1.2 s apart, and no other was due there between them. Broadcasts are not resent, so this can happen at any rate of loss.

The restarted host has little margin: its switches merge 18 million records on about one core, because the tunnel takes the rest. In a run at f5ededd, on other VMs, its last table took 10.2 s, against the limit of 10 s.
