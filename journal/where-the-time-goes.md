# Where the time goes

**This is half of the target, which is the largest size that has carried its load.** The whole target ran once, overloaded; its table is [at the end](#the-whole-target).

One run at 119660ba of `scenarios/target.yaml` with 3,000 switches, 6,000 racks, 5 million addresses in 50,000 tenant segments, one reflector per site and `import: on_demand`. The 48 sites, 150 ms between regions, 5,000 changes a second and the faults are the target's.
It ran on 53 AMD EPYC VMs with 7 cores in use, whose speed differs by up to a factor of two. Each held one site, and five more shared the three busiest sites. A separate UDP probe lost 0.03%.
There was no wrong answer, and 5,665 late moves. The examples that I read are all of one restarted switch. A repetition on worse machines failed: see `target-scale.md`.

## Phases

Times are seconds from the start of the phase, from the report's `phases`. The shares are of all cores, from each machine's kernel until that machine had finished. Sending is the kernel's time, which includes its page faults.

| phase | limit | 50% of machines | 90% | all | computing | sending | disk | idle | why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| start of 3,096 processes, and their sessions | 1.7 | 4.8 | 5.3 | 6.0 | 3 to 35% | 7 to 43% | 0 to 1% | 24 to 88% | no tail; four barriers |
| announcement of all VMs | 1 | 43.4 | 43.5 | 55.7 | 10% | 10% | 0% | 78% | more work: all waited for the racks of site 0, which has 15% of the VMs. 78% had arrived after 15 s. Then one rack process stayed unsettled for 12 s |
| synchronization of the switches | 0.6 | 15.2 | 21.0 | 24.1 | 21% | 14% | 0% | 65% | waiting: the last machine's reflector used 1.1 cores, so its one loop was full, beside 4 idle cores |
| **cold start, in all** | **3.3** | | | **86** | | | | | |
| load | 90, by its schedule | 91.1 | 91.3 | 91.6 | 13% | 14% | 0% | 70% | none is late: the load is an open loop |
| recovery of a reflector with an empty disk | 1 | | | 43.3 | 1.0 to 1.2 cores | | | | it had every address after 11 to 16 s. Then its loop was full of answers to its switches and comparisons with 47 peers |
| recovery of a switch, restarted 6 s later | 0.3 | | | 39.0 | | | | | waiting for that reflector, although its two others served |
| check | 5 | 33.1 | 33.9 | 34.4 | 10% | 5% | 0% | 83% | waiting: five rounds, each as slow as its slowest host. The first host also checks the racks |

The hypervisor withheld 1 to 2% in each phase. During the load, switches used 39 cores, reflectors 22 and rack processes 8. The machines sent 25 GB and wrote 4 GB.

## A move

| stage, ms | limit | p50 | p99 |
|---|---|---|---|
| until a switch of the new rack advertises it, with 4.9 ms of handover delay at most | 0.1 | 3 | 89 |
| until the first reflector has it | 0.1 | 3 | 29 |
| until the last reflector has it | 75 | 130 | 386 |
| until the last switch has it | 1 | 0 | 137 |
| **`move_ms`** | **76** | **186** | **431** |

A stage is cut off at the end of its move, so the last is 0 if no switch behind the last reflector imports the key. In the median second before the first kill, the p99 is 270 ms.

## How the limits are counted

- **Start:** the measured 625 core-seconds, spread over 371 cores.
- **Announcement, and an empty reflector:** each reflector receives every address once. 5 million records of 17 bytes take 0.7 s at the 120 MB/s measured for one TCP connection between such VMs (`thousand-machines.md`), plus two round trips.
  One cache miss of 100 ns per record is 0.5 s, and overlaps with that. The fastest merge in this run was 620,000 records/s, which would take 8 s.
- **Synchronization:** a switch holds about 210,000 records, so a site's 63 switches need 13 million. At 100 ns each on 7 cores that is 0.2 s, and their 220 MB take 0.4 s at the 75 MB per core-second of that transfer. One switch needs two round trips.
- **Check:** its measured 1,905 core-seconds, spread evenly. That includes what every host repeats.
- **Move:** half of the longest round trip, and half of that within a region.

The cold start is at 26 times its limit, a recovery at 43, and the median move at 2.4.

## What stands in the way

Machines are idle for 65 to 78% of the long phases, so the remedy is in how the work is spread and ordered, not in faster code.

1. **A reflector is one thread.** It is the only saturated resource: 1.1 to 1.3 cores on machines with 4 idle. Under load it spends 29% of its time deciding, for each change and each switch, whether that switch imports the key (`isEager`), and 22% in system calls.
   An index from a key to its importers would remove the first. Serving the switches' sessions from further threads would remove the limit.
2. **A recovering reflector serves its switches before it has caught up,** which took 41% of its time, and a starting switch waits for it. Either order could change.
3. **One site's racks announce at about 30,000 addresses/s,** while the fabric takes 300,000. The cold start is as long as the fullest site's share.
4. **Batching adds about 55 ms to the median move** between the first reflector and the last, beyond the 75 ms on the wire.

## The whole target

`target-scale.md` describes this run, which needed help to start, and its violations. Two reflectors per site, 55 VMs, and the sites announce in 8 waves. The limits are twice those above.

| phase | 50% of machines | 90% | all | computing | sending | disk | idle | why the last were last |
|---|---|---|---|---|---|---|---|---|
| start of 6,192 processes, and their sessions | 18.3 | 20.4 | 30.1 | 10 to 43% | 18 to 47% | 0 to 1% | 12 to 69% | not traced |
| each of the first 7 waves | 0: no work | 9 to 14 | 33 to 61 | 26 to 43% | 21 to 32% | 0% | 24 to 53% | more work in the first two, which have the fullest sites; stolen time in the fifth |
| the last wave | 23.8 | 25.3 | 80.7 | 37% | 26% | 0% | 36% | one rack process stayed unsettled |
| reflectors hold every address | 0.0 | 0.1 | 186.2 | 39% | 29% | 0% | 30% | one site's reflectors kept losing their sessions |
| synchronization | 0.7 | 10.2 | 11.3 | 17% | 20% | 0% | 62% | the same site |
| **start, in all** | | | **636** | | | | | |
| load | 88.9 | 90.7 | 91.3 | 42% | 36% | 0% | 21% | |
| recovery of the reflector, and of the switch | | | unfinished after 73 and 67 | | | | | |
| check of 2.6 GB of reduced logs | 52.2 | 54.7 | 55.8 | 16% | 8% | 0% | 75% | waiting for the first host |

A move took 3,071 ms at the median and 25,486 at p99. By stage: 26 and 12,915 until the advertisement, 84 and 1,370 until the first reflector, and 671 and 24,121 until the last.
