# Why the steady state costs more than in 0.3

**Problem.** Without a fault the reference fabric takes 1 to 2 cores more than 0.4, which took 1 more than 0.3. Is there one cause?

**Method.** A sixth of the reference fabric (250 switches, 4 reflectors, 300,000 VMs, 300 moves/s) on 4 cores of a shared Xeon guest, with `perf record -e cpu-clock` over all processes for 13 s of the load. One run each, of 0.3 and a7c49262.

| samples, of 1 ms | 0.3 | a7c49262 |
|---|---|---|
| kernel | 13,856 | 14,594 |
| Go's runtime | 3,189 | 3,409 |
| `table` | 1,135 | 1,323 |
| `rack` | 686 | 1,065 |
| `driver` | 936 | 1,027 |
| `replica` | 719 | 927 |
| the lab's emulator | 900 | 886 |
| `seal` and `shedding`, which only pass input on here | 0 | 271 |
| cores: switches, reflectors, rack processes | 1.31, 0.46, 0.41 | 1.41, 0.53, 0.42 |

**No.** The largest new symbols are `AppendOwners` and `GetInputDelay`, with 0.4% each. The second reads three fields, so its cost is cache and TLB misses: a process that has slept for 14 ms starts cold, and every added component is a further miss.

A build with counters, at 200 moves/s, shows what causes the work. Per process and second:

| | wake-ups: datagram, stream, timer | UDP messages sent: BFD, others | stream writes |
|---|---|---|---|
| switch | 38, 30, 5 | 146, 53 | 6 |
| reflector | 0, 511, 200 | 3,869, 0 | 2,300 |
| rack process | 1,006, 1, 367 | 4,542, 1,383 | 0 |

A switch needs 20 wake-ups for BFD, which the feed's 24 already carry. Most datagrams are guests' frames, which must not wait. So hardly any wake-up can be dropped.

**Not built.** Skipping `Advance` after a frame that hit the flow cache would save about 3.5% by the profile, and breaks the contract of `node.Machine`. [Huge pages](input-batching.md) and [another way to wait](wake-up-cost.md) were measured before.

**A wrong guess:** that the cold start had regressed by 70% (20.3 against 11.9 s). The next pair took 25.5 and 22.7 s.
