# Random faults at full size

Three single runs of `evpn lab chaos scenarios/bilvane.yaml --duration 60s`, each alone on one 32-core AMD EPYC VM. **All three failed.** The first two
had a temporary counter of bytes per sending function, and `perf record` at 29 Hz.

| | seed 1001, commit 2b84caf | seed 1001, with the changes of the next three sections | seed 1002, commit 4cbaf01 |
|---|---|---|---|
| faults | 113 | 114 | 69 |
| `late_moves` | 8,844 | 2,427 | 1,125 |
| `late_withdrawals` | 767 | 94 | 3 |
| `late_failovers` | 33 | 1 | 7 |
| `late_broadcasts` | 35 | 0 | 0 |
| `isolated_advertisements`, `isolated_drops` | 3, 6 | 0, 0 | 0, 0 |
| every other counter | 0 | 0 | 0 |
| false detections | 1,630 | 49 | 31 |
| move p50, p99 | 194 ms, 3.7 s | 78 ms, 2.4 s | 75 ms, 2.2 s |
| cores | 26.9 | 25.3 | 23.5 |

The second run also had other work of that hour, such as packed lists and a filter of relays, so the columns do not separate the changes.

## The lab was the largest cost

I expected attachment records or resynchronizations. The profile of the worst 5 s gave switches 22.3 cores, of which **7.7 read and parsed the lab's list of faults**,
and 1.6 handled every byte from the reflectors. Each of 1,548 processes parsed the whole list at each change, and a partition listed its 1,400 other nodes.
Now a publisher raises a counter only for the affected nodes, a node parses each fault once, and "every other node" is an empty list. The profile was not repeated for this share.

## One dead reflector doubled every change

While the mesh is incomplete, a switch relays each unmanaged VM's announcement to its siblings, which may reach a side that it does not. Each sibling
took a number of its own. In the first run the fabric's changes rose from about 70 to 130 MB/s when one reflector was killed.

The sender cannot know a sibling's sides, but the sibling can: it ignores a relay marked optional if each of its serving active feeds hears the sender.

| advertisements per second: simulator, 72 switches, 100 moves/s, about 200 without a fault | before | after |
|---|---|---|
| a site is partitioned | 492 to 601 | 281 to 348 |
| one reflector is dead | 266 to 267 | 184 to 198 |
| a reflector and a switch are dead | 413 to 439 | 223 to 277 |
| the second in which all reflectors return after 4 s | 2,817 | 2,835 |

8 of 4,000 seeds of `--focus split` failed with and without it, 7 of them the same. The siblings' probes are also chances for a cut-off sibling to learn the VM: seed 7100806 of that focus passes only without the change.

The last row is two waves: every sibling advertises the outage's backlog, and the racks repeat their recent arrivals once the switches serve. Ignoring optional relays
during a catch-up too should shorten the second where a catch-up takes seconds. That was not measured.

## Wrong answers that only a saturated host shows

The simulator has no run queue, so it never takes the branches for a saturated host. Runs of 50 switches beside other jobs did.

| seed | defect | fix |
|---|---|---|
| 1055 | A deleted address returned. As inferred from the logs, a session's postponed replay sent the tombstone and then the older location. The switch had collected the tombstone, but its filter of repeats still held it. A unit test reproduces that | A collection clears the filter, and a replay omits locations numbered before the horizon |
| 1013, 1017 | The run queue put off the suspension of sessions beyond 500 ms, so cut-off switches advertised and left tenant segments | After 350 ms of silence from every reflector a switch originates nothing, without suspending the sessions |
| 1026 | A deleted unmanaged VM aged out late. Aging tasks waited while there were many tasks, which they were themselves. The link to this seed was not traced | Only the second round waits, for at most 3 s |

One later run of each seed, again beside other jobs, had none of these counters. Still open: through a one-way partition a switch keeps hearing its reflectors,
so on a saturated host it can apply a withdrawal more than 500 ms after it was cut off. The first run's 6 `isolated_drops` were that.

## Found in the second run

| observation | change, not measured at full size by itself |
|---|---|
| Joins took up to 4 s at the switches of a reflector that had just resumed. It counts as a side until it has rejoined the mesh, and a join queues behind the session's synchronization | Up to 16 joins overtake a synchronization, in the reflector's queue |
| A VM arrived within milliseconds of the failure of all links of its site, and was learned 4.6 s after their repair. Only arrivals after the rack's detection skipped the paced announcements | Those of the second before it do too |

## What remains

In the third run, every move above 900 ms started between 22 s and 32 s. That span holds a pause of all 24 reflectors for 1 s, slow disks on all of them, and partitions of two
sites. The slowest moves ended at single switches, 6 s late. I did not trace them.

The probe flows of overlapping faults add 50,000 to 100,000 broadcast copies a second, so these runs have little spare CPU. A healed site still sends two records for each of its links to every session,
40 to 59 MB/s after packing, and adjacency relays reach 36 MB/s. Neither was reduced.

## On 96 machines

Seed 2001 ran at d6561e8 on 96 machines of 4 cores, so the misses above are not only those of one crowded host. It had 11,385 late moves, 5 late withdrawals and no other violation,
with one reflector's history not copied. Moves were on time until 29 s, through two site partitions. Then all reflectors were impaired and killed twice, and moves were late until 45 s. I did not trace it.
Three more seeds never started: my script began the next run on some hosts while the first host was still in the last one, and the lab refused them.

## Small runs need a quiet host

| `evpn lab chaos --switches 50 --duration 30s`, 5 or 6 at a time on 10 cores | runs | failed |
|---|---|---|
| seeds 1001 to 1060, load average under 110 at the end of the run | 16 | 1 |
| the same seeds' other runs, load average up to 336 | 44 | 22 |
| seeds 1061 to 1096, later code, load average above 110 | 36 | 11 |

The load came from other jobs. A node reads the whole host's run queue, so it lengthens detection even if its own cores are free: in seed 1064 a rack took 580 ms to
notice a killed switch. In the same run a resumed reflector listed a paused switch for 88 ms, because its test of that session was put off too. Most of these failures were not traced.
With scheduler autogroups, `nice 19` does not yield to another session's processes.

## On 12 machines of 8 cores

One site per machine, with the scenario's emulated 20 ms between sites. One run each. **Every run missed deadlines, and none had another kind of violation.** `reflector-outages.md` has the changes between them.

| seed | code | late moves | late withdrawals, failovers, broadcasts | main cause, from the nodes' logs |
|---|---|---|---|---|
| 1002 | before the spaced comparisons | 1,208; 208 | 10, 0, 0; 1, 0, 0 | a site's heal; a pause of all reflectors |
| 1002 | after | 507 | 3, 0, 0 | a reflector gave a new session its Status 1 s after that pause |
| 2001 | before | 23,173 | 16, 5, 0 | all reflectors restart empty, and serve after 18 s. Each late starter prolongs everyone's catch-up |
| 2002 | after | 12,151, with one host's history missing | 36, 0, 0 | all reflectors restart, two of them on slow disks, and serve after up to 14 s |
| 2003 | after | 713 | 1, 0, 0 | a reflector that resumes after 8 s serves 1.6 s later, while its switches' other reflectors are dead |
| 3001 | 484dac3 | 22,613 | 12, 0, 1 | all reflectors restart. Not traced. That commit could leave a starting reflector waiting for good, which 19f5d32 fixed |
