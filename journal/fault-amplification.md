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

Every "before" figure was counted behind the fault hooks, which hide the sender of delayed traffic, so it is a lower bound.
