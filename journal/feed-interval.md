# The feed's interval, and the tail of a move

## Problem

The reference fabric's move should take half of 0.3's p99, with no more cores, and the idle fabric 4 cores. The feed's pause is 41 of the median's 57 ms.
A comparison on a noisy host had also suggested that this release is slower and larger than 0.3 (`cost-of-the-growth.md`).

Full-size figures are of `scenarios/bilvane.yaml` on a guest with 32 AMD EPYC cores that ran nothing else. A *small fabric* has 250 switches and 4 reflectors on 4 cores, at 200 moves/s.

## Result

**The goals are missed, and the fabric still costs more than 0.3.** 0.3 and 9e83c425 alternated, on seeds 8411 to 8413, with at most 9 stolen CPU-seconds per run. No run had a violation.
The last column is one run in which the interval of 21 ms was forced on the shared host.

| | 0.3 | this release | 21 ms |
|---|---|---|---|
| `move_ms` p50 | 55.6, 55.6, 55.5 | 56.0, 55.8, 56.0 | 38.9 |
| `move_ms` p99 | 85, 83, 79 | 84, 90, 91 | 85 |
| `move_ms` max | 162, 153, 141 | 182, 241, 242 | 245 |
| p99 of the seconds in which the reflector is killed, and starts | 130 and 145, 128 and 123, 121 and 95 | 146 and 136, 178 and 177, 160 and 181 | 152 and 197 |
| `move_blackout_ms` p99 | 33, 51, 34 | 33, 46, 34 | 45 |
| `outage_ms` max | 58, 61, 71 | 56, 56, 57 | 60 |
| `withdrawal_ms` max | 122, 106, 78 | 78, 161, 137 | 170 |
| false detections | 0, 0, 0 | 0, 0, 1 | 0 |
| cores | 16.5, 16.6, 16.2 | 17.6, 17.6, 17.5 | 20.2 |
| idle cores, in 2 s after the load | 6.5, 6.3, 6.5 | 6.4, 6.8, 6.7 | 6.5 |
| cold start, s | 36, 36, 32 | 41, 40, 40 | 39 |
| median peak RSS of a switch; of a reflector, MB | 54.3; 212, 203, 205 | 59.7; 221, 218, 219 | 59.8; 218 |
| `origin_switch` p50 / p99 | | 2.6 to 6.6 / 14 to 16 | 6.7 / 14 |
| `first_reflector` | | 0.1 / 4 to 5 | 0.1 / 6 |
| `last_reflector` | | 11.8 / 36 to 40 | 12.1 / 45 |
| `last_switch` | | 41 / 52 to 55 | 20.9 / 34 |

The limit of a move is 10 ms on the wire, and 5 ms more for an unmanaged VM. In the first 20 s, the median second's p99 is 68 ms, against 73 to 78 in 0.3. The seconds of the reflector's failure and recovery are slower, and decide the p99 of the run. **That is not traced, and is the next step.**
Neither is the further core: all three roles have their part of it, and only under load. The cold start loses its time after the announcements, while the switches synchronize.

## The regressions

| figure | 0.3 | before these changes | cause | change |
|---|---|---|---|---|
| reflector's peak RSS | 206 MB | 247 | the heap: by the code, a change log of up to 4 times 65,536 entries, which GOGC=50 multiplies by 1.5. And 4 MB of executable | GOGC=25: **218** |
| switch's peak RSS | 54.3 MB | 59.7 | 2 MB are anonymous (27 against 29). The rest is the executable, which grew by 3.4 MB and exists once per host | none |

The profiles of the small fabric are flat, and package initialization allocates the same in both releases. The RSS of the executable also depends on how its file entered the page cache. The kernel maps large folios whole, so one binary showed 27 and 30 MB.

A reflector built a map of all racks four times a second (3.6% of its profile), and the emulator's cache of peers was too small for it (2.7%). Both are removed, and are too small to show in a run.

## The tail

| cause | evidence | change | gain alone |
|---|---|---|---|
| A rack dates its frames by its switch's token. One sent in the cold start was up to 35 ms behind, and stayed for 20 s | in the small fabric, the dates' age had a p90 of 26 ms for 3 s, and 2.5 ms after the next token | a token with a round trip over 3 ms is sent again after 500 ms | p99 of the stage `origin_switch` in the small fabric: 34 to 55 ms before (4 runs), 16 and 17 after (2 runs) |
| An attachment or a status makes up to 2 s of changes due on all 3,000 standby feeds at once | the seconds with a high p99 are those in which a fault begins or ends | such batches are spread over 200 ms, and the periodic ones have phases | p99 of `last_reflector`: 52 ms before (1 run), 36 to 40 after. With the interval of 21 ms, `move_ms` p99 127 before and 85 after (1 run each). Other changes and another guest lie between them |

## The interval

One run each, with the token's change and without that of the standby feeds. Stages are p50 / p99 in ms.

| | 0.3 | 42 ms | 21 ms |
|---|---|---|---|
| `origin_switch` | | 6.1 / 16 | 6.3 / 17 |
| `first_reflector` | | 0.1 / 9 | 0.1 / 16 |
| `last_reflector` | | 11.8 / 52 | 12.5 / 73 |
| `last_switch` | | 41.1 / 56 | 20.9 / 46 |
| **`move_ms`** | 57.2 / 89 | 56.8 / 99 | **40.0 / 127** |
| p99 of a second without a fault | 65 to 82 | 63 to 76 | 44 to 52 |
| cores: switches, reflectors, rack processes | 9.8, 5.0, 2.9 | 9.8, 5.1, 2.9 | 12.7, 5.8, 3.3 |
| context switches of a switch, a second | 60 | 61 | 86 |
| stolen CPU-seconds during the load | 37 | 0 | 2 |

**The shorter interval takes 20 ms off a move, and costs 3.7 cores:** 74 µs for each further wake-up of a switch, and 18 µs for the write. On one host that headroom is missed when a fault comes, so the p99 rose. With the standby feeds spread it costs 2.7 cores, and gains 5 ms of the p99.
On its own machine a switch pays 0.2% of a core. So a reflector halves the interval only for peers on other hosts, below 1,000 changes a second, and while its own host keeps up. The capacity under load is unchanged.

The interval must divide a time within BFD's window of 37.5 to 49 ms, or each packet needs a wake-up of its own. That excludes 25 to 37 ms.

## Why liveness is not cheaper

The idle fabric takes 6.6 cores: switches 4.25, reflectors 1.5, rack processes 0.9. A switch wakes 26 times a second for 110 µs. At the 87 µs of the C program in `wake-up-cost.md`, its 20 wake-ups for BFD alone are 2.7 cores, before any peer has received a packet.
**4 cores need a longer detection time.**

| option | why not |
|---|---|
| Stream traffic instead of a BFD packet | The packet carries the lease's stamps, and the offset by which the receiver finds a late stream. Traffic already extends the detection time |
| A longer interval on standby sessions | A switch is withdrawn once no reflector hears it, so the slowest session decides |
| One datagram per rack process | Segmentation offload already makes it one message |
| A timer per feed, from its first unsent change | By calculation it takes 6 to 9 ms off at the same number of writes, but irregular writes miss BFD's window |
| Huge pages for the executable | The kernel had mapped 22 of its 30 MB so already. For the heap, a third of the small fabric's switches gained about 5% and 2 MB; `input-batching.md` has why it is not used |
| No `Advance` after a wake-up for a batch | At most 15 of the 74 µs by the profile, and it breaks the contract of `node.Machine` |

## The blackout

Its p99 is 33 to 54 ms, as in 0.3, against a goal of 35. It is the second longest sample of a run. Some of the longest begin up to 20 ms before the move, probably with packets on their way between sites.

## With TLS

One run with `tls: true` and the interval of 21 ms: 25.5 cores against 21.7, nearly all of the difference in the switches, 15,423 false detections and 3 late broadcasts. The three examples that were kept are tunnels of one switch at one instant.

## Wrong guesses

- That the clock's wait made unmanaged moves slow after a cold start. The clock's bounds were 0.5 ms wide; the token was old.
- That the interval decides the p99. It decides the median, and the faults decide the p99.
- That the token's change was neutral in the simulator. A first version also moved the periodic token, and `TestOneMACAliveOnTwoRacks` then counted 22 changes against its limit of 20. The cause is older: a switch counts no conflict for
  a claim that it rejects in the inquiry round or while it advertises, so such a reclaim escapes the backoff. The periodic token is where it was, which hides that and does not fix it.
