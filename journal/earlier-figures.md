# Earlier figures

The manual's page of figures as it stood before the release of 0.4, with each method and commit. [The manual](../docs/performance.md) has the release's own figures.
Release 0.3 is d932909. Where a column is named 0.4 here, it is of a development build from before routing, lookups and sealing.

Hardware: KVM guests with 32 AMD EPYC cores and 128 GB, Linux, Go 1.26. Their hosts are shared, and supply untouched memory slowly. The same
work takes up to a third more CPU time when a host is busy, so the first two sections give the steal time of each run.

## The reference fabric

`evpn lab run scenarios/bilvane.yaml`: 1,500 switch processes, 24 reflectors, 3,000 racks, 1.8 million addresses, 400 moves/s, 20 ms between sites
and eight faults. Releases 0.3 and 0.4 ran alternately, with the seeds 7101 to 7103, on one guest that ran nothing else. Each was judged by its own checker.
The guest's host stole 0.3 cores in the first run of 0.3, and under 0.02 otherwise.
The column 0.4 is of a build without routing, lookups and sealing. With them, a switch has 60 MB and a reflector 247 MB. Their only [runs](cost-of-the-growth.md) were on a host that stole much CPU time; in the least disturbed pair, the move p99 was 136 ms against 104, with 19.2 cores against 17.5.

| figure | limit | 0.3 | 0.4 |
|---|---|---|---|
| violations | 0 | 0, 0, 0 | 0, 0, 0 |
| false detections | | 0, 0, 0 | 0, 0, 0 |
| outage, max, ms | 500 | 61, 61, 60 | 56, 64, 57 |
| detection to last switch, max, ms | 500 | 107, 81, 66 | 120, 93, 103 |
| move to last switch, p50, ms | | 56, 55, 55 | 56, 55, 55 |
| p99, ms | 1,000 | 89, 83, 80 | 91, 84, 82 |
| p99 during a resync, ms | 1,000 | 132, 129, 98 | 136, 111, 111 |
| reflector restart, empty disk, s | 10 | 4.3, 4.3, 4.3 | 4.3, 4.4, 4.3 |
| cold start, s | | 60, 31, 31 | 37, 33, 33 |
| RSS, median switch, MB | | 55, 54, 54 | 56, 56, 56 |
| RSS, median reflector, MB | | 209, 206, 205 | 214, 208, 210 |
| cores | | 17.2, 16.0, 15.6 | 16.9, 15.9, 16.1 |

**With about 8 cores stolen, the fabric did not recover from the reflector's restart before the run ended,** at 4485a41, where 83e89df did. Random pauses of every process for a quarter of the time
[have that effect too](bugs/k26-fabric-falls-behind-on-paused-host.md), until they end. On 14 cores the cold start does not finish.

The scenario kills a switch 1 s into that restart, so the reflector waits `recovery_timeout` for it. Without that it takes 1.7 s. About 20 MB of a switch's RSS is the executable, which all processes share.

Without faults, at 7b88c80, the switches take 9.8 cores, the reflectors 4.9 and the rack processes 2.6. The target is 10 in all. A switch wakes 54 times a second there,
and has since lost 5 of those. [The journal](wake-ups.md) lists the causes.

### Wide faults

The same fabric and load, through the faults of `scenarios/reflector-outages.yaml` and `scenarios/site-outages.yaml`. Times count from the undo.
No run had a wrong answer. [The journal](wide-faults.md) says where the time goes.

For the reflectors' outages, `evpn lab run scenarios/reflector-outages.yaml` of 0e3c786 and 565dc86 alternated on a 32-core VM that ran nothing else.
The host stole 0.4 cores in the first run of 0e3c786, 0.1 in the last of 565dc86, and under 0.04 otherwise.

| all reflectors pause, restart with their disks, and restart empty | 0e3c786 | 565dc86 |
|---|---|---|
| worst `recovery_s` | 9.0, 6.1, 7.1 | 6.7, 7.1, 7.4 |
| worst `resync_s` | 7.8, 5.4, 6.0 | 5.6, 6.7, 6.2 |
| `late_moves` | 10,252, 211, 1,014 | 648, 2,765, 5,112 |
| longest move, s | 10.7, 6.6, 8.6 | 9.3, 9.6, 10.0 |
| false detections | 588, 285, 160 | 156, 228, 351 |
| cold start, s | 61, 32, 32 | 32, 34, 35 |

The site's outages alternated likewise. The worst `resync_s` was 9.1, 7.4 and 7.4 at 0e3c786, and 7.6, 6.5 and 6.6 at 9b0f4c1. The longest move [rose](bugs/k44-wide-faults-miss-deadlines.md) from 874, 555 and 587 ms to 931, 1,058 and 765 ms, so one run had 2 late moves.
The table is of one run at 6d223ee, with seed 61001 and 0.3 cores of steal time.

| fault | target | measured |
|---|---|---|
| a site's 125 switches and 2 reflectors restart | `forwarding_s` 2, `recovery_s` 3, `resync_s` 6 | 7.5 each |
| a site's partition heals | `recovery_s` 0.7 | 0.74 |
| 60 switches freeze | `detection_ms` + `withdrawal_ms` 450 | 256 + 286 |
| outage, max, ms | 120 | 166 |

## Beyond the reference

The reference scenario with one setting changed, at commit d55737c, before the present recovery protocol. Each row is one run with seed 31417. Steal time was below 0.01 cores.

| setting | violations | move p99 / max, ms | outage, max, ms | reflector restart, s | cold start, s | RSS, switch / reflector, MB | cores |
|---|---|---|---|---|---|---|---|
| none | 0 | 74 / 126 | 167 | 2.1 | 40 | 50 / 247 | 15.4 |
| `disk: keep` | 0 | 73 / 108 | 155 | 1.8 | 38 | 50 / 247 | 14.5 |
| `site_affinity: 0` | 0 | 77 / 126 | 165 | 2.2 | 46 | 60 / 287 | 16.2 |
| `import: all` (about 100 GB) | 0 | 97 / 228 | 168 | 2.3 | 90 | 82 / 376 | 16.4 |
| `moves_per_second: 4000` | 0 | 232 / 452 | 283 | 8.2 | 35 | 51 / 244 | 26.8 |

With `site_affinity: 0`, the carrier loss during the resync cost 154 ms. At commit 4e6ecbd, `tls: true` cost 1.2 to 1.9 cores, 0.5 MB per switch,
about 15 MB per reflector, and 4 to 6 s of the cold start, in two runs without a violation.

### Past the capacity

With [batches](../docs/architecture.md#high-rates-of-changes), `scenarios/capacity.yaml` at 6,000 moves/s is at the limit. One run had no violation. Of [three beside 0.3](cost-of-the-growth.md#at-6000-movess), two missed 3 and 835 deadlines, where 0.3 missed 1,957 and 19,892. The third, on a contended host, did not converge in time; [7,500 saturate the machine](input-batching.md#at-full-size).
Without them, a deadline first failed between 4,000 and 5,000 moves/s. Beyond that, moves and restarts take longer, and none of these runs had any other kind of violation.
They are single runs with seed 7101, of commits shortly before d55737c, each on another guest. The runs of 28 s have only the restarts of the reflector and the switch.

| moves/s | load | missed deadlines | move p50 / p99, ms | reflector / switch restart, s | cores | steal time, cores |
|---|---|---|---|---|---|---|
| 5,000 | 60 s | 5,690 late moves | 184 / 674 | 14.6 / 3.8 | 27.7 | 0.21 |
| 6,000 | 28 s | none | 195 / 483 | 18.0 / 4.8 | 28.5 | 0.01 |
| 8,000 | 28 s | 208,073 late moves, 1 late withdrawal | 1,619 / 7,660 | 22.7 / 15.9 | 30.6 | 0.05 |

At 8,000 moves/s the median grew to 4.2 s while the reflector caught up, and had begun to fall at the end. `journal/high-move-rates.md` has the profiles.
A host that other work saturates is worse: there a cold start has taken over 200 s.

A site partition of 6 s was last measured on one machine at an earlier commit, where the moves made meanwhile reached the last switch 1.6 s after the heal.
[multi-host.md](../docs/multi-host.md) has the figures across machines.

## Overload

`taskset -c 0,2,4 evpn lab run scenarios/load/NAME.yaml`, on a guest without steal time. Releases 0.3 and 0.4 ran alternately, with the seeds 7201 to 7203.

| scenario | figure | 0.3 | 0.4 |
|---|---|---|---|
| `evacuation-collapse`: 70,000 moves at once | `recovery_s` | 34.8, 24.3, 48.8 | 4.9, 5.0, 5.6 |
| | final mismatches | 0, 0, 984,162 | 0, 0, 0 |
| `reflector-outage-backlog`: 25 s without reflectors at 1,500 moves/s | `recovery_s` | over 33 in each | 9.0, 6.7, 6.0 |
| | final mismatches, millions | 1.1, 2.6, 2.2 | 0, 0, 0 |

In these runs 0.4 has no violation but late moves. They precede the rack process's throttle, with which two runs each took 5.1 and 5.2 s, and 7.3 and 7.8 s. At full size, in one run each:

| scenario | result |
|---|---|
| `scenarios/evacuation.yaml`: 4,000 moves/s while switches and a reflector restart | no violation; move p99 376 ms; a restarted node takes up to 8.2 s to resynchronize |
| `scenarios/overload.yaml`: 20 s at 30,000 moves/s, then 70 s at 400 | caught up 38 s after the surge; the median move takes 12 s; 38 late broadcasts |
| `scenarios/tenant-burst.yaml`: 20,000 creations a second for 3 s, on every switch | saturates the machine: `create_ms` p99 10 s, other tenants' move p99 0.9 s, and 2.9 s beside other work; only late moves |

## Migration

`move_blackout_ms` is the longest gap in a flow of one packet per ms to a moving VM. Its target is a p99 of 15 ms + the round trip between sites, here 35 ms.
Commits db12115 and c27a5fc differ in whether the old rack's switches learn a move first.

The reference scenario ran once per cell, in this order, on one guest that ran nothing else and had no steal time. No run had a violation or a false detection.

| reference fabric | db12115, seed 70101 | c27a5fc, seed 70101 | c27a5fc, seed 70102, `prepared_moves: 1` |
|---|---|---|---|
| blackout of 120 moves, p50, ms | 28 | 9 | 10 |
| p99, ms | 64 | **50** | **38** |
| max, ms | 99 | 66 | 56 |
| move to last switch, p99, ms | 81 | 81 | 79 |
| cores | 16.7 | 16.9 | 16.4 |
| packets lost by 11,291 prepared moves | | | 0 of 44,910 |

**The blackout misses its target.** The five longest in each run of c27a5fc were all of unmanaged VMs, which wait about 10 ms for the clock, and mostly for a join too.

The small fabric has 2 sites with one reflector each, 50 switches, 100 racks, 20,000 VMs of which half are unmanaged, and 100 moves/s for 30 s. The commits ran
alternately with three seeds, on a 32-core guest where other work kept the load average between 20 and 55. With 60 samples, the p99 is the maximum.

| small fabric, ms | db12115 | c27a5fc |
|---|---|---|
| blackout, p50 | 17, 16, 16 | 9, 9, 10 |
| blackout, p99 | 45, 49, 42 | 30, 30, 59 |
| move to last switch, p99 | 50, 47, 41 | 45, 44, 48 |

With `prepared_moves: 1` and 5,000 packets/s, its 1,288 prepared moves lost 0 of 28,903 packets, and duplicated none.

A QEMU guest under a ping every 5 ms lost nothing in 10 migrations with [`evpn vm pause`](../docs/hosts.md#migration-without-loss), and 1 to 15 requests in each of 10 without
(`go test ./test -run TestPausedQEMUGuestLosesNoPacket -v`, as root).

`go test ./test -run TestMigrationBesideFRR -v -compared-moves 15` moves one address between two Linux guests, announced by RARP, under one UDP packet per ms. Each system
has one reflector and three switches, and their moves alternate. FRR 8.4.4 has its default timers and the kernel's VXLAN, and cannot prepare a move. Three runs on the same guest:

| 15 moves | FRR | prepared | prepared and paused |
|---|---|---|---|
| blackout, p50, ms | 115, 115, 115 | 4.7, 3.2, 3.6 | 3.5, 2.7, 2.9 |
| blackout, max, ms | 116, 116, 116 | 11.2, 7.1, 10.6 | 8.8, 4.1, 8.1 |
| packets lost | 1,520, 1,541, 1,494 | 0, 0, 2 | 0, 0, 0 |

## Against other reflectors

Standard BGP clients without the fabric capability. [standard-speakers.md](../docs/standard-speakers.md#comparing-reflectors) describes the phases.
A standard speaker's routes are not written to disk.

```sh
taskset -c 24-31 bin/peerbench --seed 21 --timeout 60s --reflector-cpus 0-7 evpn=bin/evpn frr gobgp=PATH bird3=PATH bird2=PATH
```

Seeds 21 to 23 ran at the same time, each with 8 cores for its reflector, while their clients shared the other 8. BIRD 2 ran afterwards in the same way.
FRR is Debian's package, and the others were built from their releases.

| 16 clients, 200,000 routes | target | evpn | FRR 8.4.4 | GoBGP 4.9.0 | BIRD 2.20.1 | BIRD 3.4.1 |
|---|---|---|---|---|---|---|
| load, s | ¼ of the best | 0.24 to 0.27 | 3.9 to 4.7 | 27 to 32 | 4.6 to 8.2 | 6.5 to 7.5 |
| move p99, ms | no slower | 0.9 to 2.1 | 52 | 1.6 to 2.2 | **0.9** | 8.0 to 8.8 |
| CPU for 2,000 moves, s | ¼ of GoBGP's | 0.59 to 0.75 | 0.66 to 0.83 | 5.4 to 13.9 | 0.73 to 0.76 | 9.9 |
| storm: move p99, ms | 20 | 1.2 to 4.1 | 1,252 to 1,559 | 3 to 1,591 | 280 to 624 | 921 to 973 |
| storm: withdrawal p99, ms | 100 | 1.3 to 7.5 | 3,211 to 3,454 | 14,440 to 16,193 | 2,807 to 4,587 | 1,641 to 2,221 |
| peak RSS, MiB | | 81 to 82 | 448 to 517 | 3,407 to 3,762 | 79 to 80 | 220 to 227 |
| storms that ended with correct tables | 3 | 3 | 0 | 0 | 3 | 3 |

evpn meets every target, except that BIRD 2's move p99 is lower in two of the three runs. Both have a median of 0.5 to 0.6 ms.
In three runs without other reflectors' clients, on a slower host, evpn's move p99 was 1.2 ms each time. BIRD 2 was not measured there.

That table is of commit d55737c. The same seeds at 0cf34ab, one reflector at a time on a guest with a load average of 10 to 45, beside Debian's packages:

| 16 clients, 200,000 routes | evpn | FRR 8.4.4 | GoBGP 3.10.0 |
|---|---|---|---|
| load, s | 0.25 to 0.27 | 5.0 to 5.8 | 7% of the routes after 60 s |
| move p99, ms | 1.4 to 4.9 | 52 to 61 | |
| CPU for 2,000 moves, s | 0.75 to 0.78 | 0.77 to 0.88 | |
| storm: move p99, ms | 1.4 to 6.5 | 1,055 to 2,008 | |
| storm: withdrawal p99, ms | 1.6 to 5.2 | 3,069 to 3,878 | |
| peak RSS, MiB | 81 to 82 | 481 to 521 | |
| storms that ended with correct tables | 3 | 1 | |

Debian's BIRD 2.0.12 is older than the releases with EVPN that `peerbench` needs.

```sh
taskset -c 8-31 bin/peerbench --seed 21 --clients 125 --routes 1800000 --reflector-cpus 0-7 evpn=bin/evpn
```

| 125 clients, 1.8 million routes | target | seed 21 | seed 22 | seed 23 |
|---|---|---|---|---|
| load, s | 15 | 3.0 | 2.9 | 2.8 |
| move p99, ms | | 4.2 | 4.4 | 3.9 |
| storm: move p99, ms | 100 | 15 | 19 | 12 |
| storm: withdrawal p99, ms | 100 | 23 | 28 | 16 |
| peak RSS, MiB | | 481 | 481 | 481 |

These figures need free cores. In one run at a load average of 50 to 210, the load took 21 s, and the storm's p99 was 681 ms for moves and 1,841 ms for withdrawals.
In that run FRR had delivered 3% of the routes after 45 s, and BIRD 3 9%.

## Ten times the addresses

`go test ./internal/reflector -run xx -bench TableSize -benchtime 1x`, three runs on 8 cores of a busy host, whose speed varied by a factor of two. One reflector with a real store and in-memory
connections takes the table from a switch, restarts, and serves it to another switch. The target is 12 times the time and memory. A ratio is within one run.

| figure | 1.8 million | 18 million | ratio |
|---|---|---|---|
| load until durable, s | 2.3 to 5.2 | 26 to 58 | 8.9 to 11.4 |
| its CPU time, s | 3.3 to 7.0 | 38 to 71 | 9.9 to 11.5 |
| restart from the store, s | 0.6 to 1.4 | 5.1 to 17.2 | 9.0 to **12.2** |
| its CPU time, s | 0.7 to 1.5 | 5.7 to 12.9 | 8.3 to 9.8 |
| serve the table, s | 0.08 to 0.14 | 0.8 to 1.5 | 10.0 to **12.4** |
| peak RSS, MiB | 138 to 140 | 907 to 919 | 6.5 to 6.7 |

Both bold ratios are wall times of the run at a load average of 120. In CPU time, serving took 9.2 to 10.4 times as long. With 16 standard clients (`peerbench --routes 18000000 --duration 100ms`, one run),
the load takes 16.3 s against 1.5 s, and 2,528 MiB against 339 MiB.

## Ten times each dimension

Each row is one run at 91dfaaa on a guest of 8 cores, and the rows of one dimension share a guest. The scenario is `scenarios/load/forty-sites.yaml`: 200 moves/s for 9 s, a failed link, an empty reflector and a killed switch.
Only its `topology` changes. Apart from the sites, which have 80 switches, it has 2 sites of 2 reflectors and 40 switches. Cores are the means of `resources` in the report.

| dimension | size | VMs | cores: switches, reflectors | cold start, s | restart: reflector, switch, s | RSS: switch, reflector, MB | move p99, ms |
|---|---|---|---|---|---|---|---|
| sites | 4 | 20,000 | 2.2, 1.1 | 2.8 | 0.22, 0.04 | 25, 36 | 32 |
| | 12 | 20,000 | 2.4, 2.7 | 3.8 | 0.45, 0.09 | 25, 36 | 81 |
| | **40** | 20,000 | 0.6, 6.3: saturated | **35** | **6.2, 3.3** | 26, 44 | **859** |
| reflectors per site | 1 | 20,000 | 1.6, 0.3 | 1.2 | 0.21, 0.05 | 26, 39 | 49 |
| | 8, the lab's limit | 20,000 | 2.0, 1.9 | 2.4 | 0.21, 0.06 | 26, 35 | 27 |
| tenant segments | 9,000 | 180,000 | 1.6, 0.7 | 4.2 | 0.31, 0.19 | 34, 65 | 35 |
| | 90,000 | 180,000 | 1.2, 0.8 | 4.3 | 1.13, 0.22 | 33, 102 | 46 |
| one tenant segment | 70,000 | 70,000 | 1.7, 0.5 | 2.5 | 0.22, 0.05 | 31, 54 | 27 |
| | 700,000 | 700,000 | 2.3, 0.7 | 9.8 | 0.52, 0.13 | 51, 171 | 33 |
| one rack | 20,000 | 25,000 | 1.4, 0.5 | 2.1 | 0.20, 0.05 | 26, 36 | 27 |
| | 200,000 | 205,000 | 1.3, 0.5 | 11.9 | 0.19, 0.08 | 31, 55 | 26 |

No run but that of 40 sites had a violation or a false detection.

**The sites miss the target.** Every reflector applies every change, so 80 of them fill 8 cores even at a constant cost each. That run had 6 late moves and a late withdrawal. The start of a full mesh, and the failure
of one of its reflectors, also cost with the square of its size. Their start took 15 to 40 s, and 2 of 26 runs did not finish.

Two more cases saturate 8 cores, and have false detections: `import: all` with 90,000 tenant segments, and `address_timeout: 40s` with 700,000 VMs. [The journal](scaling-dimensions.md) has their figures.

## Between guests

[Guest traffic](../docs/guest-traffic.md#figures) has the throughput of TCP and of small packets, and the delay beside a flood.

## Data plane

`GOMAXPROCS=4 go test ./internal/edge -run xx -bench Forwarding` gives the CPU time of a switch with 718,000 addresses and 1,500 tunnels, beside a bare relay with the same event loop and batching.
Both use loopback sockets, and neither allocates per packet. Destinations are Zipf-distributed unless stated. The target is 70% of the relay's rate, and a bold share misses it.
83e89df and 0cf34ab alternated three times on a guest with a load average of 10 to 20. Only the newer switch handles the acknowledgements of steering, up to 150,000 a second.

| load | ns per packet: 83e89df | now | relay, now | share: 83e89df | now |
|---|---|---|---|---|---|
| `mixed`: 106 to 361 bytes | 8,338 to 9,414 | 5,318 to 6,153 | 4,973 to 5,673 | 104% to 108% | 81% to 107% |
| `imix`: 60, 590 and 1,392 bytes as 7:4:1 | 4,953 to 5,648 | 4,288 to 4,558 | 4,021 to 4,112 | 84% to 93% | 89% to 96% |
| `large`: 1,392 bytes | 989 to 1,226 | 1,046 to 1,101 | 700 to 743 | 56% to 66% | **65% to 69%** |
| `small`: 106 bytes, MAC pairs that fit the cache | 667 to 726 | 547 to 684 | 325 to 360 | 47% to 53% | **48% to 60%** |
| `longtail`: 106 bytes, more pairs than it holds | 781 to 886 | 787 to 816 | 307 to 354 | 40% to 46% | **39% to 45%** |
| `uniform`: 106 bytes, uniform destinations | 1,125 to 1,339 | 1,121 to 1,287 | 321 to 345 | 28% to 32% | **25% to 29%** |
| `egress`: 106 bytes, from tunnels | 794 to 1,024 | 544 to 583 | 329 to 371 | 37% to 46% | **57% to 64%** |

The kernel coalesces up to 64 datagrams of one size for one next hop, and one shorter datagram after them. All next hops of the benchmark share an endpoint,
so traffic that spreads over many switches coalesces less, and costs about as much as `mixed` or more.

A switch caches its lookups per pair of MACs, and at the egress per destination. Each use checks that the tenant segment and the rack's next hops are unchanged. The cache takes 1 KiB, or 1 MiB for 16,384 entries
once a switch has had 32,768 misses in a second. [The journal](forwarding-cost.md) has the profiles.

### Routing

A routed packet costs 0.9 to 1.3 times a bridged one, the most with small ones. One that misses the flow cache costs up to 5.6 times
([measurements](routing-data-plane.md#cost)). 100,000 networks of two subnets take 82 MiB in each node, and 100,000 external routes 25 MiB.

## The reference fabric: 0.3 and 0.4

Three seeds, alternately, on a busy host.

| figure | limit | 0.3 | 0.4 |
|---|---|---|---|
| steal time, s | | 409, 174, 81 | 406, 5, 130 |
| violations | 0 | **5** missed deadlines, 0, 0 | 0, 0, 0 |
| false detections | | 2,449, 14, 0 | 49, 0, 332 |
| outage, max, ms | 500 | 345, 58, 66 | 134, 111, 67 |
| detection to last switch, max, ms | 500 | 772, 206, 141 | 435, 121, 117 |
| move to last switch, p50, ms | | 93, 58, 57 | 71, 57, 61 |
| p99, ms | 1,000 | 592, 128, 119 | 241, 123, 177 |
| p99 during a resync, ms | 1,000 | 783, 214, 100 | 316, 149, 214 |
| `move_blackout_ms`, p99 | | 459, 35, 98 | 113, 74, 99 |
| reflector restart, empty disk, s | 10 | 5.4, 4.4, 4.3 | 4.7, 4.3, 4.5 |
| restarted switch's `forwarding_s` | | 0.7, 0.5, 0.5 | 2.4, 2.1, 2.2 |
| cold start, s | | 43, 51, 45 | 57, 41, 44 |
| RSS, median switch, MB | | 55, 54, 54 | 60, 60, 60 |
| RSS, median reflector, MB | | 204, 204, 205 | 224, 223, 222 |
| cores | | 19.5, 17.8, 17.9 | 20.3, 18.2, 19.9 |

**On this load, 0.4 is no faster than 0.3, and costs more:** 10% more memory, 0.4 to 2 more cores, and 1.6 s more until a restarted switch forwards.
[Three pairs on a quiet host](feed-interval.md#result), of a build shortly before the release, had a move p99 of 84 to 91 ms against 79 to 85 in 0.3, and a cold start of 40 to 41 s against 32 to 36.
It misses the targets of half of 0.3's move p99, of 10 cores, and of a blackout p99 of 35 ms.

## The final campaign of 0.4

| distribution | first seed | seeds | with a wrong answer | with missed deadlines only |
|---|---|---|---|---|
| default | 661600000 | 8,000 | 0 | 3 |
| `dense` | 660000000 | 6,000 | 6 | 185 |
| each of the 11 other focuses | 660200000 to 661200000 | 750 | 0 | 0 to 4; 12 in all |
| `large` | 661500000 | 40 | 0 | 0 |
| default, with `--routing` | 661400000 | 750 | 0 | 0 |
| `dense`, with `--routing` | 660100000 | 700 | 0 | 8 |
| `on_demand`, with `--routing` | 661300000 | 300 | 1 | 2 |

The journal [lists those seeds](bugs/final-campaign.md).

## The reference fabric at 88ae86c8

Release 0.4 and a build of 0.5 (88ae86c8) ran alternately. Each was judged by its own checker.
The host was busy, so compare runs of similar steal time.

| figure | limit | 0.4 | 0.5 |
|---|---|---|---|
| steal time, s | | 296, 230, 35 | 267, 177, 1 |
| violations | 0 | 0, **1,313** missed deadlines, 0 | **745** and **701** missed deadlines, 0 |
| false detections | | 136, 2,345, 0 | 1,778, 1,570, 0 |
| outage, max, ms | 500 | 341, 671, 60 | 1,577, 574, 57 |
| detection to last switch, max, ms | 500 | 363, 350, 81 | 246, 1,580, 145 |
| move to last switch, p50, ms | | 78, 88, 55 | 110, 83, 57 |
| p99, ms | 1,000 | 444, 1,461, 82 | 1,220, 1,139, 95 |
| p99 during a resync, ms | 1,000 | 394, 1,426, 154 | 497, 544, 145 |
| `move_blackout_ms`, p99 | | 204, 1,176, 33 | 571, 480, 58 |
| reflector restart, empty disk, s | 10 | 4.6, 5.1, 4.3 | 5.8, 5.0, 4.3 |
| restarted switch's `forwarding_s` | | 2.8, 2.4, 2.0 | 3.2, 2.6, 2.1 |
| cold start, s | | 61, 59, 54 | 60, 61, 40 |
| RSS, median switch, MB | | 60, 60, 60 | 67, 67, 67 |
| RSS, median reflector, MB | | 221, 227, 228 | 237, 238, 238 |
| cores | | 20.7, 22.4, 16.6 | 22.3, 23.3, 18.6 |

**On this load, 0.5 is no faster than 0.4, and costs more:** 7 MB per switch, mostly for the [index of IPs](ip-owner-function.md), and 1 to 2 more cores. Neither keeps its deadlines reliably under heavy steal time.
[Three more pairs](first-fixes-of-0.5.md#the-reference-fabric), of an earlier build, had no violation in 0.5 and one run with late moves in 0.4.

## The reference fabric at 2698a428

| figure | limit | 0.4 | 0.5 (nice 10) |
|---|---|---|---|
| steal time, s | | 313, 81, 285 | 132, 148, 5 |
| violations | 0 | 0, 0, 0 | 0, 0, 0 |
| false detections | | 152, 0, 461 | 90, 528, 1 |
| outage, max, ms | 500 | 234, 63, 425 | 117, 87, 102 |
| detection to last switch, max, ms | 500 | 400, 249, 298 | 129, 263, 278 |
| move to last switch, p50, ms | | 96, 58, 76 | 63, 64, 58 |
| p99, ms | 1,000 | 451, 117, 476 | 255, 272, 101 |
| p99 during a resync, ms | 1,000 | 460, 227, 277 | 290, 253, 180 |
| `move_blackout_ms`, p99 | | 175, 52, 297 | 115, 133, 58 |
| reflector restart, empty disk, s | 10 | 6.5, 4.3, 4.5 | 4.3, 4.3, 4.3 |
| restarted switch's `forwarding_s` | | 2.8, 2.1, 2.2 | 0.73, 0.54, 0.54 |
| cold start, s | | 61, 46, 45 | 58, 62, 53 |
| RSS, median switch, MB | | 60, 60, 60 | 64, 64, 64 |
| RSS, median reflector, MB | | 224, 222, 221 | 252, 251, 251 |
| cores | | 20.4, 19.0, 20.1 | 21.1, 20.6, 19.6 |
