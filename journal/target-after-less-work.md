# The target, once recoveries do less work

## The question

0.4 started the target after 225 s, and its move p99 was 37 s ([where the time went](where-the-time-goes.md)). The reproductions on one machine had no 48 reflectors with 375 sessions each and 10 million addresses.
**Does the target now carry its load through its faults, and what ends next?** The smallest cluster is again one machine of 8 cores per site, and a few more for the fullest sites.

**Half of the target now has no violation, in two runs of two. The whole misses 379 deadlines in its last run, and has no wrong answer.** What ends next is the first second of a site's heal.

## The runs

`scenarios/target.yaml` with `import: on_demand` and one reflector per site, on 53 to 56 VMs. No run is left out, and each is a single one on other VMs. **Their speed differs:** *calibration* is the median time of one fixed, memory-bound loop,
so the last two builds had the faster machines, and the table does not separate that from the changes. The switches ran at an increment of `nice` of 10 from 864e439f on, which [the lab no longer uses](order-under-overload.md#the-regression-at-full-size).

| size | build | calibration, s | start, s | move p50 / p99, ms | missed deadlines | `final_mismatches` | false detections | empty reflector, s | cores |
|---|---|---|---|---|---|---|---|---|---|
| half | 25e2a096 | | 229 | collapsed under 20% of steal time, without idle polling | | | | | |
| half | 864e439f | | 74 | 169 / 917 | 6,025 late moves | 12,000 | 30,440 | 21.5 | 77 |
| whole | 864e439f | | 207 | 2,437 / 24,108 | 321,384 | 8.0 million | 4.2 million | never | 230 |
| whole | ca18f48e | 4.3 | 173 | 186 / 2,794 | 22,353 | 2.5 million | 346,692 | 22.0 | 136 |
| half | ca18f48e | 4.3 | 65 | 165 / 686 | 10,154 | 0 | 8,183 | 5.9 | 75 |
| half, 28 s with the partition alone | the first relay offers, with counters | | 59 | 146 / 323 | 205 | 0 | 1,200 | | 81 |
| whole | a234c902, with counters | 3.0 | 148 | 184 / 380 | 898 | 3,446 | 22,552 | 20.3 | 97 |
| half | a234c902, with counters | 3.0 | 55 | 141 / 310 | 0 | 0 | 3,084 | 5.1 | 55 |
| whole | c6e070f3 | 1.9 | 105 | 156 / 323 | 379 | 0 | 20,195 | 8.8 | 75 |
| half | c6e070f3 | 1.9 | 40 | 129 / 303 | 0 | 0 | 6,474 | 4.5 | 46 |

Apart from false alarms of the first run, no run had another wrong answer. The seeds of the last six rows of the full scenario are 2301, 2302, 2321, 2322, 2331 and 2332.

## What each run showed

| run | bottleneck | change |
|---|---|---|
| 25e2a096 | the lab took queueing for a drift of the clocks | [fixed](bugs/lab-takes-queueing-for-clock-drift.md) |
| 864e439f, half | switches of large racks stalled; an empty reflector examined 47 offers | [no union](bugs/large-rack-stalls-in-copies.md); [a backlog](refined-comparisons.md#the-offers-of-47-reflectors) |
| 864e439f, whole | each false detection copied the set of 6,000 switches on every node, which caused further ones | [changes without a copy](cost-of-a-false-detection.md) |
| ca18f48e, whole | forced collections; the aging of one tenant segment | [the reflector](reflector-at-the-target.md); [a turn per rack](bugs/aging-probes-flood-a-site.md) |
| ca18f48e, half | 47 replays of one partition | [one at a time](returning-sessions.md#one-replay-at-a-time) |
| a234c902, whole | the examples of its mismatches are next hops in the checkpoint *before* the load, and 2,900 sessions were suspended in those 3 s | the lab runs at `nice` 0 instead of −9 |

The last row is a guess that one run supports. The VMs' traffic passes through a tunnel process on their own cores, and 125 switches that write their checkpoints together had about its priority. The next run had 343 suspensions there, and faster machines.

## Where the time goes

The whole target at c6e070f3. The columns and the limits are [as before](where-the-time-goes.md#how-the-limits-are-counted).

| phase | limit | 50% of machines | 90% | all | 0.4 | computing | sending | idle | why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| start of 6,144 processes, and their sessions | 3.4 | 4.6 | 6.3 | 16.5 | 38.9 | 2 to 26% | 8 to 56% | 22 to 90% | four barriers, each with its slowest host |
| announcement of all VMs | 2 | 34.9 | 39.1 | 56.9 | 150.2 | 19% | 16% | 66% | not traced in this run. In the two before, the log had passed one slow reflector, which then compared its tables |
| the reflectors hold every address | | 0.0 | 0.0 | 16.2 | 9.6 | 26% | 20% | 54% | the same |
| synchronization | 1.2 | 5.8 | 10.2 | 15.2 | 26.2 | 6% | 12% | 82% | the lab waits 10 s for nodes that are not settled |
| **start, in all** | **6.6** | | | **105** | **225** | | | | |
| load | 90 | 91.3 | 91.4 | 91.5 | 91.4 | 13% | 17% | 70% | an open loop |
| an empty reflector; a restarted switch | 2; 0.3 | | | 8.8; 0.5 | 114; 104 | | | | the reflector's merges |

No phase waited for a disk, or lost 1% to the hypervisor. Under the load switches used 47 cores, reflectors 15 and rack processes 11.

| stage of a move, ms | limit | p50 | p99 |
|---|---|---|---|
| until a switch advertises it | 0.1 | 4 | 36 |
| until the first reflector has it | 0.1 | 3 | 15 |
| until the last reflector has it | 75 | 99 | 209 |
| until the last switch has it | 1 | 32 | 175 |
| **`move_ms`** | **76** | **156** | **323** |

## What stands in the way

- **The first second of a heal.** The site's flows resumed about 0.9 s after it, where 0.5 s are allowed, and it had recovered after 1.4 s. Its machine runs 125 switches, which all reconnect, and answer [tens of thousands of path requests](returning-sessions.md#one-replay-at-a-time).
  Its reflector opens 297 sessions at 2 to 5 ms each, and a lookup of any of those switches waits for it.
- **The start is 16 times its limit, and an empty reflector 4 times,** on fast machines; on slower ones that took 20 s. Both are the merges of one thread.
- **20,000 false detections** remain, in groups of about 30 sessions at several reflectors at once, which suggests pauses of single machines. They are not traced.
- With two reflectors per site, or whole tables, the target has not run since 0.4.
