# The reflector's stalls and repeated work at the whole target

The evidence is one run of ca18f48e on 56 VMs of 8 cores: `scenarios/target.yaml` with `import: on_demand` and one reflector per site. It has samples per second, and CPU profiles of 7 hosts.
The changes were measured in benchmarks on 3 shared cores, whose times vary by up to a factor of two. None was measured alone at the target.

## The stalls

Under load single reflectors suspended hundreds of sessions at once. In 15 of 23 such events the reflector used at least 0.15 cores more in that second than around it, as it did in only a quarter of all seconds.
Those peaks came every 3 s, and the profiles have collections of that size. So the collections are the likely cause; no trace shows where the loop waited. Assists were only 0.11 s of 219 s. The worst host also lost 0.16 cores to its hypervisor.

- **Most collections were forced.** The release of memory took 1 to 4 s without a collection for the end of a bulk transfer. A large heap has such pauses under any load, and grows by 4 MB after each release, which armed the next.
  The release now also waits until a timer has passed with under 4 MB of allocations. In a lab of 2 million addresses with 5,000 events a second, 40 s had 12 collections, 11 of them forced, and then 6, none forced. Other work disturbed the second run, so its latencies do not count.
- **The lab gave the reflector all 8 cores.** Its `GOMAXPROCS` predates the reflector's own limit of 4. Idle mark workers, two thirds of the collector's time, could therefore take every core from 125 switches. The lab now sets nothing. This is no gain of the product, and was not measured.

## Repeated work

| work | at the target | change | alone, before and after |
|---|---|---|---|
| the links of 12,000 racks, four times a second | 4.2% of the CPU time, in steps of 7 ms | only after a change of an attachment or of the reachable switches | no benchmark; the pass is skipped |
| tests of key filters that lack the change | 7% | a cell names two hexadecimal digits of a switch's slot instead of one, for 8 MB more | `BenchmarkFanOut`: 14.8, 16.1, 22.9 and 8.7, 10.5, 9.2 µs |
| sorting the hosting racks for a partial answer | 4.3 s of the 30 s after the empty reflector's load | the list is kept current | `BenchmarkListHostingRacks`: 601 and 1.2 µs |
| cache misses of waiting offers | 1.7 s of the load's 20 s | prefetching | `drainBacklog` in `BenchmarkEmptyReflector`: 1.81, 1.46 and 0.98, 0.70 s |
| cache misses of the IP index | 1.2 s of those, and 6% of the cold start's loop | prefetching | the index in `BenchmarkColdStart`: 1.81, 1.75 and 1.29, 1.03 s |
| cache misses of the index of tenant segments | 4% of the cold start's loop | prefetching | `PrefetchBatch` there: 0.77, 0.88 and 0.74, 0.70 s |
| cache misses of copies that are no loads | at most 0.9 s of the load | prefetched like changes | not measured |
| 100,000 offers to each of 47 reflectors at the end of a recovery | 0.6 s | the answers keep `OutputBudget` | longest step of `BenchmarkEmptyReflector`: 216 to 499 ms, and 70 to 332. Most such steps now take 27 ms |

## What stands in the way

**An empty reflector** served after 22 s: 16 s of loading, and 6 s in which its switches sent 1.8 million records of their partial tables. In the first 20 s its loop spent 7.1 s on merges, 2.4 s on offers and requests, 2.7 s on answers and feeds,
and 2.2 s in system calls. The changes above remove an estimated 2 to 3 s. The merges alone take most of 10 s on those VMs, so that goal needs a second thread, or tables that are copied as whole buckets.

**The cold start** took 173 s. The merges took about 60 s, at 2.5 µs per address, mostly waiting for memory. The logs then passed the slowest reflectors, whose comparisons took another 30 s, and a reflector then sent about 30 million records to its switches and peers.
The host that was last spent a third of its loop on answers while its racks still announced. None of that has changed, apart from the prefetching.

**Not changed.** `sendVacatedRacks` takes a step of 26 ms every 2 s, half of it in the filters. The store's check of its files is 1.7% of the CPU time, but off the loop. BFD and the writes to switches are 17%.
Huge pages were [rejected before](wide-faults.md) on these VMs.
