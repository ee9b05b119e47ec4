# Where the time goes

**The first table is of half of the target, the largest size that carries its load.** The whole target starts, but is overloaded; its table is [at the end](#the-whole-target).

One run at 36c6f89f of `scenarios/target.yaml` with 3,000 switches, 6,000 racks, 5 million addresses in 50,000 tenant segments, one reflector per site and `import: on_demand`. The 48 sites, 150 ms between regions, 5,000 changes a second and the faults are the target's.
It ran on 53 AMD EPYC VMs with 7 cores in use, whose speed differs by up to a factor of two. Site 0 had four, sites 1 and 2 two each, and every other site one. There was no wrong answer, and 11,066 missed deadlines.
The column "before" is one run at 119660ba, on other VMs. [The changes in between](cold-start-at-the-target.md) were not timed alone.

## Phases

Times are seconds from the start of the phase, from the report's `phases`. The shares are of all cores, from each machine's kernel until that machine had finished. Sending is the kernel's time, which includes its page faults.

| phase | limit | 50% of machines | 90% | all | before | computing | sending | disk | idle | why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| start of 3,096 processes, and their sessions | 1.7 | 4.7 | 5.4 | 6.3 | 6.0 | 4 to 37% | 8 to 30% | 0% | 27 to 81% | no tail; four barriers |
| announcement of all VMs | 1 | 23.0 | 23.1 | 23.2 | 55.7 | 20% | 12% | 0% | 66% | no tail. The reflectors used 1.2 cores each, so their loops were full |
| the reflectors hold every address | | 0.0 | 9.9 | 14.9 | | 26% | 14% | 0% | 57% | slower machines, whose reflectors had fallen behind |
| synchronization of the switches | 0.6 | 10.0 | 10.4 | 15.6 | 24.1 | 14% | 11% | 0% | 73% | the same machine. Half of the nodes were settled after 1.4 s; the lab waits 10 s for the rest |
| **cold start, in all** | **3.3** | | | **60** | **86** | | | | | |
| load | 90, by its schedule | 91.1 | 91.3 | 91.6 | 91.6 | 14% | 15% | 0% | 70% | none is late: the load is an open loop |
| recovery of a reflector with an empty disk | 1 | | | 14.7 | 43.3 | | | | | |
| recovery of a switch, restarted 6 s later | 0.3 | | | 13.3 | 39.0 | | | | | it ended 4.7 s after that reflector's; not traced |
| check | 5 | 32.6 | 33.6 | 34.4 | 34.4 | 11% | 5% | 0% | 83% | waiting: five rounds, each as slow as its slowest host |

The hypervisor withheld 1 to 3% in the long phases. During the load, switches used 42 cores, reflectors 21 and rack processes 8. The machines sent 23 GB and wrote 3 GB.

## A move

| stage, ms | limit | p50 | p99 | before |
|---|---|---|---|---|
| until a switch of the new rack advertises it, with 5.4 ms of handover delay at most | 0.1 | 5 | 92 | 3; 89 |
| until the first reflector has it | 0.1 | 3 | 23 | 3; 29 |
| until the last reflector has it | 75 | 105 | 754 | 130; 386 |
| until the last switch has it | 1 | 0 | 569 | 0; 137 |
| **`move_ms`** | **76** | **142** | **2,026** | **186; 431** |

A stage is cut off at the end of its move, so the last is 0 if no switch behind the last reflector imports the key. Until the partition, a second's p99 is 225 to 310 ms, apart from one of 700 ms.
**The p99 of the run is worse than before,** because of the 12 s from the partition of site 7 on: see [the heal](cold-start-at-the-target.md#the-heal-of-a-partition).

## How the limits are counted

- **Start:** 625 core-seconds, as measured before, spread over 371 cores.
- **Announcement, and an empty reflector:** each reflector receives every address once. 5 million records of 17 bytes take 0.7 s at the 120 MB/s measured for one TCP connection between such VMs (`thousand-machines.md`), plus two round trips.
  One cache miss of 100 ns per record is 0.5 s, and overlaps with that.
- **Synchronization:** a switch holds about 210,000 records, so a site's 63 switches need 13 million. At 100 ns each on 7 cores that is 0.2 s, and their 220 MB take 0.4 s at the 75 MB per core-second of that transfer. One switch needs two round trips.
- **Check:** its measured 1,905 core-seconds, spread evenly. That includes what every host repeats.
- **Move:** half of the longest round trip, and half of that within a region.

The cold start is at 18 times its limit, a recovery at 15, and the median move at 1.9.

## What stands in the way

1. **A reflector is one thread.** At the whole target the reflectors use 0.85 cores on average under the load, on machines that are 39% idle. The profile is flat: 15% system calls, 10% key filters, 8% link state, 5% merges.
   One that is a quarter slower never catches up. No single change removes that; the switches' sessions need threads of their own.
2. **False detections feed themselves.** The whole target has 330,000 to 640,000 in a run. A reflector then receives 7 MB/s, where the changes are about 0.2. By their size and rate most of that is link state; it was not counted by type.
3. **Every failure of a mesh session restarts every round,** and has each reflector flush its 375 switches again. With one slow machine among 48, an empty reflector had 99% of the addresses after 35 s, and served only 46 s after the load had ended.
4. **A comparison of a busy tenant segment costs 366 records per change in flight,** at 1.5 million addresses in 4,096 buckets. A recovering reflector sent 60 to 120 million records to its peers.

## The whole target

One run at 36c6f89f on the same 53 VMs, whose final checkpoint was 100 s after the load. The limits are twice those above.

| phase | 50% of machines | 90% | all | computing | sending | disk | idle | why the last were last |
|---|---|---|---|---|---|---|---|---|
| start of 6,144 processes, and their sessions | 28.5 | 34.3 | 38.9 | 7 to 50% | 10 to 35% | 0% | 13 to 76% | some session is always down, so the lab waits 10 s |
| announcement of all VMs | 65.8 | 107.9 | 150.2 | 25% | 19% | 0% | 53% | a slower machine: the last lost 19% of its time to the hypervisor |
| the reflectors hold every address | 0.0 | 0.1 | 9.6 | 28% | 21% | 0% | 50% | the same machine |
| synchronization | 10.2 | 10.5 | 26.2 | 15% | 16% | 0% | 68% | a machine that had also been last in an earlier run |
| **start, in all** | | | **225** | | | | | |
| load | 90.3 | 91.0 | 91.4 | 32% | 27% | 0% | 39% | |
| recovery of the reflector, and of the switch | | | 114 and 104 | | | | | see 3 above |
| check | 64.8 | 66.5 | 67.2 | 12% | 5% | 0% | 81% | waiting for the slowest host |

A move took 491 ms at the median and 37,601 at p99. By stage: 8 and 237 until the advertisement, 23 and 406 until the first reflector, and 385 and 37,472 until the last.
