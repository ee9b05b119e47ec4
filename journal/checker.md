# History and checker

## Problem

The reference fabric loads 1.08 billion table entries at startup and changes about 20 million more in
a 60 s run. The checker needs every change with its time, also from processes that get SIGKILL, and
the recording must not distort the latencies that it measures.

## Log

Records are stores into a 256 KiB shared file mapping, with the kind byte written last. The startup
is replaced by a checkpoint (count and checksum per tenant segment). Buffered writes were not tried:
they lose the last records of a killed process, which are the ones that matter.

Measured on a 32-core VM that was busy with other builds, three runs each, `BenchmarkObserveAddress`:

| variant | disk file system, ns per record | tmpfs, ns per record |
|---|---|---|
| page faults on demand (kept) | 43, 45, 49 | 34, 32, 32 |
| `MADV_POPULATE_WRITE` on each window | 51, 45, 45 | 32, 32, 33 |

The guess that taking the page faults in one call would help was wrong, so the call is not there.
A checkpoint of 1.8 million entries takes 5.8 ms, without the cost of walking a real table.

## Deadlines that restart

The first idea was to ask, for each move, whether a path existed at each instant of the following
second. That demands too much: if path B returns 1 ms before path A fails, a path always existed, but
B's sessions have had 1 ms to reconnect. The checker instead prolongs every fault by the deadline.
What is connected in that network at time t has worked for a whole deadline, over one path. A check
is then one lookup, and a fault that starts during the deadline needs no special case.

## Moves as state, not as events

Timing a move by the first matching table change fails for A→B→A: a switch that never sees B has no
change, and one that sees B late is right, then wrong, then right. The checker computes the intervals
in which a switch holds neither the move's location nor a later one. The sample is the end of the
last such interval that starts within the deadline.

## The restart allowance hid samples

At first the 10 s that a restarted node gets also decided which samples count. In a 12-switch run
that restarted all four reflectors, they served again after 0.15 s, yet only 113 moves had a sample
and 1,301 had none. `withdrawal_ms` was 0, because only the failed link's own switch counted. Samples
now use the time at which a node serves, and only violations use the 10 s.

## Cost

`BenchmarkCheckReferenceSize` (19.7 million changes, 1,524 logs, no packets) took 10.8 s on 8 threads
of the same busy VM, in one run. The largest single item in its profile is the lookup from address to
VM, 14 of 63 CPU seconds. `BenchmarkCheckSmallHistory` (2,000 packets, 2 faults) takes 2 ms.

## Memory after wide faults

A full-size history in which all reflectors or a site restart needed over 16 GB. `BenchmarkCheckWideFaults` has two restarts of all 24
reflectors, one of a site's 125 switches, every route advertised again after each, and one absent address, which makes the checker keep every
switch's table. Peak memory of the Go runtime with 32 workers, one run each:

| variant | MiB |
|---|---|
| 24 bytes per table change, 72 per route | 18,717 |
| one bit for a loaded address of a VM that never moves, 24 bytes per route, slices without spare capacity (kept) | 6,091 |

The three changes were measured together only. By count, the 180 million loaded addresses were 4.3 GB and the 38 million routes 2.7 GB, before
spare capacity and the collector's factor of two. A loaded address loses its own time, and takes that of the last one in its tenant segment. The reports of
14 scenarios were identical before and after.

## A 30-minute run

One 90 s cycle of `scenarios/bilvane-soak.yaml` on real processes, at 64697b7, wrote 1,369 MiB: 45.6 million address
changes, 5.7 million packet records, 3.8 million digests and 8.2 million time records. Twenty cycles would have
taken about 24 GiB of `/dev/shm`, beside a fabric of 72 GiB that was still growing.

| option | result |
|---|---|
| fixed records of 16 or 32 bytes | 1,369 MiB |
| each field as a varint difference from the previous record of its kind (kept) | 488 MiB for the same records, with the same verdict. Decoding is 4.7 of the check's 109 CPU seconds |
| moving finished windows to disk during the run | not built: its writes would share the disk with the reflectors' fsync |

A synthetic history of the whole plan (947,357 events, 360 faults, 19.3 million packets, every join) takes 8,604 MiB.
Its check took 126 s at a load average of 135: 2,310 CPU seconds, 18 of them serial, and 26 GiB of RSS with
the mapped logs. It has no restarts, because its kills were replaced by pauses. The packet records were never the
problem: the lookup from address to VM is the largest item, 523 CPU seconds, and the check needed no redesign.

A repeat at a load average of 43 to 90 got 11 cores, and was stopped after 204 s and 2,281 CPU seconds. A run on a
tenth of the switches then showed no serial tail, and the same CPU time per switch. It was never timed on an idle machine.

The tables that several workers share were parsed by whichever worker needed them first, one after another. At about
0.8 CPU seconds a switch, one search for a copy could have taken 20 minutes. They are now parsed in parallel.

The plan alone makes the switches' tables grow, as moves spread tenant segments: 1.078 billion entries at the
start, 1.102 after 10 minutes and 1.134 after 30.

## A real history with wide faults

One full-size run paused all reflectors, restarted them twice, and restarted a site. Its logs have 1.6 GB. The limit is 8 GB for the check.
Each row adds one change. They are single runs on a shared machine, so CPU time is the figure to compare.

| change | CPU s, user + system | peak RSS, GB |
|---|---|---|
| before | 491 + 24 | 7.3 |
| a map of MACs per tenant segment, instead of one map of all keys (not kept) | 241 + 25 | 7.3 |
| no map: the lab's MACs are consecutive, so the offset is the index | 187 + 55 | 7.3 |
| a kept table has only addresses, and its switch's own check uses it instead of parsing again | 163 + 54 | 5.0 |
| the new slices of a table are written before they are read | 142 + 11 | 5.1 |

The first two rows had 12 workers, the others 24. The lookup had been 44% of the time: every address record missed the cache in the map, in the VM and in its stays.
The last row was a surprise. The profile blamed an `append`, but reading a fresh page maps the shared zero page, and the first write then faults again and interrupts every other thread.

Alternately on 32 cores, three runs each: 28.5, 29.9 and 26.0 s with 7.2 to 7.3 GB before; 11.2, 11.1 and 9.2 s with 5.1 to 5.5 GB after. The counters were identical.
A third of the rest is decoding and parsing the logs, and no other function has over 10%. Keeping every switch's table from the start would be simpler, but a run without a search for a copy would pay for it.

At ea0524e7: the check of a full-size history with two restarts of all reflectors and one of a site takes 9 to 11 s on 32 cores, or 40 s on 4. Its peak RSS is
5.2 GiB, of which 1.6 GiB are the mapped logs.
