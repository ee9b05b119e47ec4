# Ten times each dimension

`docs/performance.md` has the method and the current table. Every figure here is from one run on a guest of 8 cores. Guests differ by up to a factor of two, so only runs on one guest are compared.

## The mesh

With R reflectors, a change must reach R of them. Three things cost more than that:

| cost | before | now |
|---|---|---|
| Relays of changes | each reflector wrote to each other every 100 ms: R² writes | every 100 ms per 8 peers. The short interval returns for 1 s after the loss of a reflector, and for the 8 nearest while a session lags |
| Relays of adjacency records | a failure changes R records of R entries, each relayed over R² sessions | a record waits while its receiver hears the origin |
| The search of the component | a map lookup and two searches per session | one matrix per update |

The input of one reflector in 2 s of 10 moves/s, from the simulator:

| reflectors | steady reads, before and after | bytes after another reflector's failure, before and after |
|---|---|---|
| 16 | 314, 323 | 59,258, 37,978 |
| 48 | 948, 348 | 602,346, 121,832 |

Real runs of 40 sites:

| guest | moves/s | build | cold start, s | move p99, ms | late moves |
|---|---|---|---|---|---|
| A | 200 | before | 28.0 | 1,256 | 82 |
| A | 200 | all three, with the short interval for all while any session lags | 17.0 | 667 | 0 |
| B | 200 | before | 23.1 | 1,444 | 179 |
| B | 200 | all three | 22.7 | 642 | 0 |
| C | 20 | before | 48.9 | 1,084 | 3 |
| C | 20 | all three | 22.9 | 429 | 0 |
| D | 20 | before | none in 80 s | | |
| D | 20 | all three | 36.9 | 708 | 0 |
| E | 200 | all three, and fewer clock requests | 34.8 | 859 | 6 |
| F | 20 | all three, and fewer clock requests | none in 80 s | | |

Most of these runs had a late withdrawal too. On guest C a reflector took 48 millicores with 4 sites, 38 with 12 and 64 with 40, where the host was saturated from the restart on.

- **Wrong guess: 80 reflectors would fit 8 cores once the relays were gone.** A reflector takes 80 to 110 millicores at 200 moves/s in a mesh of any size, mostly for wake-ups.
- **The nearest peers gained little by themselves.** The simulator's CPU time for the scenario fell from 135 s to 108 s with the first version, and to 105 s with them. They remove a feedback: on a saturated host some session always lags.
- **Wrong guess: clock requests slow the start.** A count by message type showed 2,000 clock messages a second per reflector for the first 10 s, far ahead of the rest. Commit 91dfaaa kept that rate only for the 8 nearest peers.
  In 12 alternating runs each on six guests, at 20 moves/s, the start took 16 to 38 s with it, and 15 to 40 s without, apart from one run that did not finish. The medians were 32 and 25 s, so it was removed.
- The list of waiting records at first kept those of a removed reflector, which crashed its peers.

**What remains is the full mesh itself:** R² sessions to open, with BFD on each, and R records of R entries to send to R peers after each failure. `thousand-machines.md` sketches two levels of reflectors. That is not built.

## Tenant segments

A starting switch sorted and reviewed all its staged tenant segments whenever a window of joins had room. They now wait in a queue. With 90,000 tenant segments a switch's restart fell from 0.60 s to 0.24 s, on
different guests, on which 9,000 took 0.26 and 0.20 s.

With `import: all`, each of 40 switches holds all 90,000. On one guest, before and after the changes of this file:

| build | cold start, s | move p99, ms | false detections |
|---|---|---|---|
| before | 25.7 | 13,734 | 1,379 |
| after | 7.2 | 2,801 | 2,498 |

Both runs miss deadlines, and have over 1,000 final mismatches. Those that I read are next hops that were down at a checkpoint, which itself saturates the host. A third of a switch's profile is the offer of every
tenant segment to the empty reflector. That is linear, but runs unsliced on the event loop, in 40 processes at once. Not repaired.

## One tenant segment

Its aging probes were one burst (`probe-budget.md`). With 700,000 VMs and an `address_timeout` of 40 s, which needs 70,000 probes a second, the false detections fell from 308 to 111, and the move p99 from 538 to 287 ms.
A spread over three quarters of a pass instead of one quarter changed nothing: 114 and 341 ms, on another guest. With the default timeout there are none.

## One rack

Ten times the VMs take 5.7 times as long to start, and no more CPU time afterwards. Nothing was changed.
