# A false detection cost every node a copy of the fabric

**Problem.** In [the first run of the whole target](target-after-less-work.md), 4.2 million false detections kept the machines 80% busy, which caused further ones. On one machine, `perf` gave the switches 2.6 cores in the load and 0.56 before it:

| share of the switches' CPU time | |
|---|---|
| the collector | 27% |
| a change of the reachable set, which caused three quarters of the allocation time | 17% |
| attachments | 7% |
| the racks that host a partial import | 9% |

**Causes.** A Reachability message names one or two switches. A switch built three or four new lists of all 6,000 for it, of 24 to 48 kB each, against a collection after every 2 MB.
A reflector merged the 48 records' lists anew at each change of one record. And each vacated rack made a switch rescan all 12,000 racks of that tenant segment.

**Fix.** The lists change in place, and the path selection revisits only the switches that changed or still wait. A reflector counts how many records list each switch, and applies the difference of a changed record.
A vacated rack keeps its slot until the next whole list.

| `BenchmarkFlappingSession`, one run | before | after |
|---|---|---|
| an update of a reflector's view, µs | 472 | 71 |
| allocated, kB | 503 | 9 |

No decision changes: 123 seeds of four distributions give the same history, byte for byte. Only a switch itself no longer counts towards the thresholds of mass removals and returns.

**Tests.** `TestChangeOfViewDoesNotCopyTheView`, `TestViewDependsOnlyOnTheLatestRecords` and `TestHostingVersionFollowsOnlyTheListedRacks`.
