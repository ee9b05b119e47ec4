# The target on many machines

## The question

Each dimension of `scenarios/target.yaml` can be run alone on 32 cores, but not all together: the median switch imports 6.17 million addresses, which is 37 billion entries in 6,000 switches, or over 1 TB.
**What breaks when sites, switches, addresses and the rate of changes grow together?** Memory sets the size of the smallest cluster: about 2 TB, which comes with about 500 cores.

A rehearsal at an eighth of each dimension, on 12 machines, tests the scripts and the check first.

## The runs that failed

Each row is one run on AMD EPYC VMs that share their hardware. "Full" is `import: local`. R is the number of reflectors per site.

| commit | machines, cores | switches; addresses; import; R | result | cause, as measured |
|---|---|---|---|---|
| 54a356f1 | 12 of 5 | 750; 1.25M; full; 2, in 6 sites | ran: 2,820 missed deadlines, no wrong answer | the hypervisor withheld up to 2.9 of 5 cores. The nodes had all addresses after 25 s, and were settled after 69 s |
| 54a356f1 | 96 of 6 | 6,000; 10M; full; 2 | no table after 130 s, before any address; twice | one reflector on a starved VM was suspended about every 1.5 s. 30 of the others kept awaiting it, and all 187 sessions of a serving one kept synchronizing. Each used 0.9 core, 20% of it for link state |
| 54a356f1 | 96 of 6 | 6,000; 10M; full; 1 | sessions up in 33 s, then collapse | a reflector merged 35,000 addresses/s, and had 5,800 suspensions and 590 closed sessions in 60 s. Switches held at most 220,000 of 6M |
| 54a356f1 | 96 of 6 | 6,000; 0.5M; full; 1 | started in 84 s; the load saturated site 0 | its switches sent 3,500 datagrams/s each, against 400 elsewhere. I stopped the check after 100 s |
| 202860f7 | 108 of 5 | 6,000; 10M; on demand; 2 | sessions never all up | reflectors needed 0.6 core with no address, and some session was always down |
| the same | 103 of 5 | 6,000; 10M; on demand; 1 | collapse; twice | 45,000 addresses/s. A reflector waited for a core as long as it ran, and had 34,000 page faults a second. Streams were not yet filtered by key |
| the same | 103 of 5, reflectors apart | 1,500; 10M; on demand; 1 | all addresses after 165 s; the lab waited for one flapping link | 250,000 addresses/s at first, then 40,000 from site 0 alone |
| ebf3c145 | 76 of 5 | the same | 8.8M after 117 s | 62 switches took 3.3 cores, 23% of that to sort their pending lookups |
| 6dea5484 | 48 of 4; 53 of 7 | 6,000; 10M; on demand; 1 | collapse | racks and reflectors were apart from their switches, so each machine sent 20,000 to 75,000 datagrams/s. A separate UDP probe lost up to 97%, with round trips of 7 s |
| 119660ba | 56 of 8, a site on each | 6,000; 10M; on demand; 2 | collapse at 1.5M addresses | no loss and little stolen time. 125 switches filled 4 of 7 cores, and a reflector ran for 0.36 s and waited for 1.3 s of each second. Raising its priority afterwards did not end the collapse within 35 s |
| 8ebbf1d6 | 53 of 8 | 6,000; 10M; on demand; 1 | 7.7M after 156 s, and slowing | with that priority from the start. Half of a reflector's sessions were suspended or down, and switches held under 10,000 addresses |
| b5919745 | 55 of 8 | the same, in 8 waves | two reflectors never recovered in the third wave | 46% of their time went into replays of the log to returning peers |
| 9afb7651 | 54 of 8, real delays | 6,000; 10M; on demand; 2, in 8 waves | one reflector stayed at 2.8M while the others had 6M | the same: 49% and 74% on two reflectors |

## The whole target, once

3b9c4e3e with the replay bound below; `import: on_demand`, two reflectors per site, 8 waves; 55 VMs of 8 cores, chosen from 60 by their stolen time.

**It started only with help.** After the waves, both reflectors of one site were stuck below 10 million addresses. I stopped that site's switches for about 50 s by hand, and they caught up. The start took 636 s.

**It did not carry the load.** Machines were 78% busy from the first second, with 2.5 million false detections, and a separate UDP probe lost 2%. Attachment updates took 18% of a reflector's time.
The median move took 3.1 s. There were 341,385 missed deadlines, and no loop, duplicate, stale override, lost address or leak.

The 7,495,435 `final_mismatches` are wrong answers by definition. The restarted reflector and switch never served again, which probably explains most. I did not trace them: the report keeps the earliest 20, which are next hops missing at the initial checkpoint, because the lab had not waited for every node to settle.

This does not separate the product from the machines. Half of the target used 68 cores, and the whole 219, of which the tunnels' loss and the false detections caused an unknown part.

## Real delays, a region's partition and two sites' outages

b3f5af65 at half of the target, on demand, with one reflector per site, on 54 VMs. `site_rtt` and `region_rtt` were 0, and the network delayed the six regions by 20 to 150 ms. No wrong answer, and 11,745 late moves.

| event | result |
|---|---|
| start | 66 s |
| moves between faults | p50 about 120 ms, p99 about 260 ms |
| a region of 8 sites is cut off for 6 s | moves of its last 3 s arrived up to about 2 s after the heal |
| a site's nodes are killed for 5 s | its racks had traffic 15.3 s after the restart, against a target of 5 s. Half of its nodes served after 15.8 s, and the last after 16.7 s |
| a site's machine loses power for 4 s | half after 24.9 s, and the last after 25.4 s |

In both outages the site's reflector used a whole core throughout, beside three idle ones. The earliest late moves were in site 2 before any fault: it has 4% of the VMs, and had one machine in this run.

## Half of the target again, on worse machines

The run at 119660ba, which `where-the-time-goes.md` calls "before", did not repeat on another 53 VMs. With busy loops, 13 of the 56 on offer lost over 5% of their time, against 4 of 60 in the run of the whole target.

| commit, in this order | result |
|---|---|
| 21cfb5b9 | start 125 s; move p50 333 ms and p99 38 s; 182,631 missed deadlines; 336,015 false detections. The empty reflector and the restarted switch never served again. 2,603,030 `final_mismatches`, not traced, and no other wrong answer |
| 119660ba, which had started in 86 s | not started after 273 s |

So the machines explain at least part of the difference, and a regression is neither shown nor excluded. The lesson is the margin: a few slow machines among 53 turn a p99 of 0.4 s into one of 38 s, although 57% of all cores were idle.

## The second question

One reflector's fan-out can be measured alone, but not what stalls it when 47 others and 375 switches all have bulk work for it. **With one reflector per site and `import: on_demand`, which steps of the loop outlast a detection time,
and do the tables that are wrong at the end heal?** The smallest cluster is one machine per site, and five more for the fullest sites. A build that samples the loop's stack after 100 ms without an `Advance` answers the first half.

`cold-start-at-the-target.md` has the runs and the answers: six kinds of steps did, and the tables heal.

## What breaks when the dimensions grow together

1. **Sessions times changes, on one thread.** A reflector with 94 switch sessions merges 250,000 addresses/s. With 375 it merges 45,000, misses its BFD deadlines, and each closed session then costs a whole attachment table and a synchronization.
   Nothing slows the racks enough meanwhile, so the overload sustains itself. Each dimension alone stays below that point.
2. **A replay was one step.** A returning peer got up to a million logged changes at once, each with a lookup in the table. That stall failed the other sessions' BFD, and each of them replayed in turn.
   With a bound of 131,072 changes (db901319 has a stricter one), 94 of 96 reflectors came through the waves. That run also had better machines, so it is no clean comparison.
   The other two then compared 100,000 tenant segments with each of 95 peers at once, lost their sessions again, and gained about 3,000 addresses a second.
3. **Among 96 reflectors one is always slow.** A peer that keeps returning is never absent for `recovery_timeout`, so a starting reflector waits for it without end.
4. **The skew concentrates.** With a Zipf exponent of 1.13 and a site affinity of 0.85, site 0 has 15% of all VMs on 2% of the switches. It is the tail of every start, and the first to saturate.
5. **The lab's own barrier.** It waited until each node had been settled once, which 6,000 nodes on shared machines never are. On several hosts it now continues 10 s after each node is usable.

## Wrong guesses

- **Memory sets the size.** With `on_demand`, 125 switches took 4 to 9 GB. Cores and packets set it: these VMs carry about 20,000 datagrams/s each way, and the hypervisor's work for those counts against their cores.
- **Stolen time means a busy neighbor.** With busy loops, 11 of 12 VMs lost under 4%. Most of it was the wake-up of idle virtual CPUs. Polling in the idle loop (`haltpoll`, 10 ms) cut it from 0 to 3.7 cores to an even 0.5, which was the VM's CPU limit at work, in stalls of 20 ms.
  Polling on 7 of 8 virtual CPUs, with the last offline, left under 0.1 on the median machine.
- **Reflectors need machines of their own.** That moves every session and link onto the network, which is the scarcer resource. Pinning a reflector to two cores was worse than nothing, because its garbage collector then competes with its loop.

## What would end at ten times the target

On paper, for 480 sites with one reflector each, 60,000 switches, 120,000 racks, 100 million addresses and 50,000 changes a second. Each row scales a measurement of `where-the-time-goes.md` or a size in the code.

| what | at the target | at ten times | what would replace it |
|---|---|---|---|
| Each reflector filters the changes for its sessions | 0.1 core for 5,000 changes/s and 375 sessions | 1 core, on one thread | sessions on several threads |
| Each reflector holds every address | 580 MB for 5 million, so 1.2 GB | 12 GB; an empty one merges for 160 s at 620,000 a second | shards by VNI. The largest tenant segment, of 15 million, needs shards by key |
| The full mesh | 1,128 sessions, with 940 BFD packets/s from each reflector | 114,960 sessions and 9,600 packets/s. Some peer is always slow, and a recovery awaits all | a quorum in place of "every reflector", which shards permit |
| Every switch holds every attachment and the state of every switch | 36,000 attachments; about 30 MB with no address | 360,000, and ten times the failures reach ten times the switches | subscribe to the racks of the resolved keys and of the hosted tenant segments |
| The ingress replicates a broadcast | up to 6,000 copies | 60,000 copies, or about 0.3 s of one core at 5 µs each | replication per site |
| One tenant's home site | 15% of the VMs on 125 switches | 15 million VMs on as many switches; their announcement takes 500 s | nothing in the fabric: a site of that size needs more switches |
| The lab | 10.0.0.0/8 numbers the VMs; each rack process builds the whole plan, in 330 MB; each host's check holds every VM | over the limits of 16.7 million VMs and 30,000 routers; 3.3 GB per rack process | a plan and a check per range of tenant segments |

The first two end first, and both are the single reflector loop over the whole table.
