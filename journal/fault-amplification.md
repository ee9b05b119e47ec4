# Work that a fault causes for VMs that do not move

Every figure is from one simulator run of 72 switches in 6 sites with 28,800 VMs and 20 moves/s. A temporary build counted datagrams and stream bytes
per second by sending function. Thirteen single faults were run: partitions, kills, pauses, loss and delay of a site or of all reflectors.

## Uploads

With 20% loss on all reflectors, switches uploaded 28 to 30 MB/s for as long as the loss lasted, against 0.3 MB/s of changes without a fault. Each new session, each change
of the active feed and each new bridge between components sent all addresses of the switch's racks. One upload on each of the reference fabric's 4,500 sessions is 16 million records.

A reflector now answers Hello with 64 digests per rack. The switch uploads the groups that differ, and remembers what it has sent.

| fault | before | after |
|---|---|---|
| 20% loss on all reflectors, third to fifth second | 28 to 30 MB/s | 0.3 to 0.4 MB/s, and 0.4 MB/s of digests |
| the second in which a paused site resumes | 3.2 MB | 0.3 MB |

| alternative | why not |
|---|---|
| One digest per rack | A rack of the reference fabric changes about every 3 s, so most would differ after a partition |
| Digests of live records only | Tombstones would still need a scan of nearly every large tenant segment |
| Asking for fresh digests before a second upload on one session | Not built. It adds a round trip to the recovery of a sibling's last routes. So the first such upload on an old session is still whole: 4 MB/s in the first 2 s of the loss |

## Repeated announcements

A rack whose links were all down for 1 s announces every VM. After a site's pause its switches do not serve yet, so each announcement of an unmanaged VM counted as a
possible return from beyond a partition, and took a new number. The switch cannot tell a boot from a repetition, but the rack can, and now sets a flag.

| in the second after the fault | before | after |
|---|---|---|
| a site resumes: probes | 161,828 | 7,119 |
| a site resumes: changes sent by reflectors | over 32 MB | 1.9 MB |
| a site's links return while one reflector is down: relayed announcements | 43,257 | under 250 |

Every "before" figure above was counted behind the fault hooks, which hide the sender of delayed traffic, so it is a lower bound.

## Adjacency records

This run and those marked * had 144 switches in 12 sites, 57,600 VMs and 40 moves/s. With 300 ms of delay and 100 ms of jitter on all 24 reflectors, sessions flap and each reflector changes its record without pause.
Every reflector relayed every version to 22 others, because an urgent flush took the waiting relays along. Adjacencies and changes together peaked at 115 MB/s, against 2.6 MB/s without a fault.

Relays to one peer now have a token bucket, and so have the updates of the topology. Neither limits a single failure. Together they left 23 MB/s, and halved the reflectors' wake-ups. They were not measured apart.
A fixed subset of relays per pair was rejected: it would be chosen from the records that are out of date.

## Flapping links

A link with 50% loss changes state about 3 times a second, and each record goes to every session. The profile gave roughly 1 µs per record and session. For one site of the reference fabric
that extrapolates to 10 million records a second. The table shows attachment records in MB/s, from the second to the fifth second of the fault.

| fault | no damping | no rise while a sibling is as good | also no rise that is younger than 400 ms |
|---|---|---|---|
| 50% loss on a site's racks* | 17.5 | 7.8 to 10.3 | 6.4 to 7.9 |
| 200 ms delay and jitter on a site | 5.4 to 6.1 | 5.7 to 6.6 | 2.5 to 3.3 |
| 50% loss on a site | 1.4 to 1.6 | 1.4 to 1.8 | 1.4 to 2.0 |
| a site paused for 300 ms every 900 ms* | 9.1 | 9.0 | 9.3 |

The gain is small, and it has a cost: under the delay, switches woke 71,000 to 84,000 times a second instead of 68,000 to 71,000, mostly for path searches. Holding every rise for seconds would gain more, but
after the fault a whole site would have no next hops, and a broadcast may search only about 20 racks. What remains is the fan-out itself: one failure and repair of a site's 750 links is 6.75 million records.

Both limits were compared with a build without them on 24 reflectors, which random seeds of the default size never have: 4 scenarios of overlapping faults, 16 seeds each, no violation with or without.

## Tried and dropped

| change | result |
|---|---|
| Fresh rack digests before a changed Status, at most every 5 s | Uploads in the first 2 s of the loss: 8.5 MB instead of 8.1 MB. The heal of a site: 0.5 MB in one run and 1.6 MB in another, instead of 1.7 MB |
| No new survey at a tunnel failure if one has started since its first missed echo | A third fewer survey requests under a site's delay, but only about 5% fewer wake-ups. Not worth a later detection |

Managed VMs are still advertised, replicated and acknowledged again by each switch when their rack announces everything: 0.6 MB of each for a site here. That is linear, and verdicts pace it.
