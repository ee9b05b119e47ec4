# Memory growth in a long run

## Problem

In the 30-minute run at 6658a00, the RSS of all switches rose from 71,733 MB in the first quarter to 75,416 in the last, and that of all reflectors from 3,940 to 4,186.
That is 2.5 MB per switch and 10 MB per reflector.

## The workload's own drift

A move takes a VM to a random rack, so tenant segments spread over more racks. Computed from the plan of `bilvane-soak.yaml`, with the hold-down of 30 s:

| time, s | (rack, tenant segment) pairs | entries of all switches, millions | entries of the median switch |
|---|---|---|---|
| 0 | 997,324 | 1,078.2 | 713,906 |
| 225, the middle of quarter 1 | 1,001,992 | 1,090.5 | 722,264 |
| 675 | 1,010,427 | 1,105.0 | 732,189 |
| 1,125 | 1,017,741 | 1,117.4 | 740,932 |
| 1,575 | 1,024,295 | 1,129.0 | 748,699 |

At 24 bytes an entry that is 883 MiB from the first quarter to the last, a quarter of the rise, and 266 MiB (0.4%) from the third to the last. So the switches' RSS cannot be level in this
scenario. The report now has `addresses_k`, and `other_rss_mb`, which is the RSS without the entries. Bytes per entry would have hidden a leak, because the fixed 30 MB make it fall as the table grows.

## What else grew

Heap profiles of the simulator misled: killed nodes stay reachable in it, and appeared as 50 to 78 MB of buckets. Instead a throw-away test walked the live machines by reflection and summed
capacities by field, in the soak scenario with 12 switches, 4 reflectors, 360,000 addresses and 80 moves/s. Mean kB per node:

| | 0 s | 450 s | 900 s | 1,350 s | 1,800 s |
|---|---|---|---|---|---|
| reflector, entries in use | 8,640 | 8,713 | 8,738 | 8,750 | 8,764 |
| capacity of its buckets, before | 9,384 | 11,603 | 11,658 | 11,077 | 13,133 |
| after | 9,143 | 9,228 | 9,262 | 9,284 | 9,278 |
| all of the reflector, before | 14,585 | 14,777 | 15,344 | 14,774 | 16,171 |
| after | 14,041 | 12,207 | 13,000 | 12,815 | 12,135 |
| all of a switch, before | 11,719 | 11,242 | 11,186 | 10,905 | 10,733 |
| after | 10,421 | 10,497 | 10,492 | 10,506 | 10,601 |

| cause | change |
|---|---|
| `Reserve` added the size of a copy to that of the bucket, although the copy repeats the bucket's entries. A reflector that restarts empty has its switches' uploads before the copy, so each such restart left one more oversized reflector | It counts only the entries outside the copy's range |
| A full bucket grew by an eighth and then to the allocator's size class, and never shrank | It grows to the next size class, and shrinks when an eighth is spare. Sparse directories merge |
| A rack's index of tenant segments logged changes up to twice its size, in a slice that `append` doubled | A sorted slice with a quarter to spare: 501 to 610 kB before, 307 to 319 after |
| A reflector never deleted a tenant segment. The scenario has a fixed set, but a fabric that reuses no VNI would grow | Each collection deletes those without a record or a subscriber |

The second cause by itself, in a table of 718,000 records with the scenario's 20 creations and deletions a second. Capacity in MiB:

| | 0 | 4 min | 26 min | 2 h | 8 h |
|---|---|---|---|---|---|
| before | 17.44 | 17.59 | 18.04 | 18.75 | 19.82 |
| after | 17.38 | 17.49 | 17.64 | 17.71 | 17.71 |

A wrong guess: that the rack indexes explained the reflectors. By arithmetic their logs could reach 12 MB in the reference fabric, but in the small runs they did not grow.

## Not explained

Of a switch's 2.5 MB, the imports explain 0.6 and the buckets 0.45. No other field of a switch grew by more than 0.1 MB. The rest may be the collector's headroom of 4 MB, which a cold start
returns to the system and the load touches again. That was not measured. The headroom is now 2 MiB (`process-memory.md`). These changes were measured without another run at full size.

A switch with `import: all` still keeps about 250 bytes for each tenant segment that has become empty.

## The size of the run

At 9cbf15b5, `scenarios/bilvane-soak.yaml` grew the switches' tables by 5% in its 30 minutes. The history grew by
about 5 MiB/s, to 9 GiB. The check started after the nodes had stopped, and needed about 18 GiB besides the history.
