# One replication protocol

## Problem

At 83e89df recovery had grown by one rule per failing seed: replays, uploads, offers, range sizes, rack digests, deferrals and joint starts, each with its own timers. A node inferred that its table was complete
from elapsed time. Of 28 timers and bounds that were disabled one at a time, 17 gave wrong answers, and denser faults failed 100 times as often as the default ones.

## Design

`docs/protocol.md` has the rules. These are the decisions, and what was tried instead.

| decision | alternative | why |
|---|---|---|
| A stream carries each change, or an offer of its tenant segment | per-peer queues that overflow into a full resynchronization | One log with cursors costs nothing per peer, and an overflow is only an invalid cursor. Bursts and pulled tables use the same escape |
| A switch has no log, only the changes that some feed has not sent it yet | a log and cursors in both directions | A switch originates no record: a route enters its table only when a reflector returns it. So all that it can add is what one reflector sent and another lacks |
| A join is staged until the answers cover every reflector | merging each record at once | A single record may be older than one that the switch's previous process held. The explorer found three further holes in staging (`explorer.md`) |
| The last tables of left tenant segments stay, up to 16,384 records | leaving once every reflector holds the table | That was the plan, and it lost: if every reflector then returns with an old disk, the rejoin steps back within one process (`recovery` seed 1731) |
| A standby feed gets only the routes that still stand | a copy of every route | A queued copy outlived its own withdrawal |

Attachments kept their own comparison by digests. They have one writer each and are not collected, so they need neither a log nor a floor.

## Markers

The plan was an echo wave: a node forwards a marker once, and answers a repeat at once. In a full mesh of 24 that is 552 markers per round, and an answer to a repeat proves nothing about the answering node's sources.
Each marker instead lists the reflectors that are asked already. In a full mesh nobody forwards, and along a chain the list grows, so no cycle waits. The price is that the answers rely on each other:
a round starts again whenever a target loses its session, is skipped or returns.

## When a source may be skipped

| rule | result |
|---|---|
| a refused connection, or 3 s without a session | wrong under heavy loss, where no handshake completes although a path exists |
| a refusal, or 3 s without the answer to a datagram | wrong: the switches behind a stopped reflector still hold copies (`recovery` seed 3) |
| silence for reflectors; a switch also accepts a refusal | wrong in 3 of 4,000 `dense` seeds |
| the same, but only from a reflector that the switch has never reached | still wrong in the shrunk seed: the reflector stopped 260 ms after the switch's start, behind 584 ms of delay |
| **silence alone, with 5 intervals for the round trip, and new evidence after a discard** | chosen |

This costs time, and the cost is large. A switch that starts while one of its reflectors is down waits 3.25 s. While reflectors fail one after another, less than 3 s apart, no round ends: `evpn lab chaos` at 50 switches
missed a deadline in 20 of 204 seeds, against 2 of 100 at 83e89df under its looser checker, and the slowest move took 21.8 s. Three relaxations were thought through and not built:

- Keeping the answer of a reflector that then fails. It may have received a record from a target that had not answered and has since restarted.
- Skipping a stopped reflector at once if every node of its last Adjacency is flushed by another. That seems sound, and would help only when no switch has failed too.
- Skipping a switch whose connection was reset. A one-way partition delivers the reset too. An ICMP error would be proof, but neither the driver nor the lab reports it.

## The lease

A token alone was too strict: a route that waits 500 ms in a busy stream was refused although its switch had never been cut off, and the resent routes kept the stream busy. So BFD renews the token within an epoch,
and a switch ends its epoch before it takes a token from after an interruption. The explorer then showed that renewal without a limit lets a stalled stream resurrect a deleted address, so no renewal covers a wait of the retention.

A refusal is reported in the answer to the next Barrier. At first a resent batch could come between the routes and their own Barrier. Its Barrier took the refusal, and the next one acknowledged routes that no reflector had.
That lost a deletion for good in 3 of 60,000 default seeds, and in 5 of 6,000 with scaled timers, which made it common enough to see.

## The floor

The plan had each connected switch acknowledge a tombstone. The floor is instead a time that every reflector has had on its disk for a whole retention, so a switch that was connected in that time has been told, and one that was not
finds itself behind. What remains wrong is the case in which every reflector has an old disk and has served it before a switch states the floor: `unavoidable-violations.md`.

## The table of the design, counted again

`ablations/count.py` counted 83e89df and 85d4f27, over `edge`, `reflector`, `peering`, `replica`, `readiness`, `pressure`, `tuning`, `durability` and `linkstate`, without tests. It finds 137 time constants at 83e89df, where the design review counted 134.

| | 83e89df | now | target |
|---|---|---|---|
| literal durations, and counts of BFD intervals | 113 + 24 | 79 + 18 | under 67: **missed** (`time-constants.md`) |
| of the durations, in the code that replicates and recovers (`reflector`, `replica`, `readiness`, `tuning`) | 35 | 33, of which 15 are scaled at random | |
| times that a safety promise rests on | at least 17 | 7, in the 6 assumptions of `docs/protocol.md` | 3: **missed** |
| mechanisms that repair addresses | 18 | 6: cursor, offer, copy, left table, sweep, and the rack's announcement | |
| mechanisms that decide liveness | 18 | not counted again. One was deleted and steering was added, so about as many | |
| lines that test for saturation or read the run queue; of those, safety rules | 17; 6 | 8; 0 | |
| methods of `Switch`; of `Reflector` | 313; 175 | 38; 119 | |
| lines | 13,366 | 18,235 | fewer: **missed** |

The mechanisms that decide liveness hold most of the remaining constants. Steering, prepared migration, dated frames and the probe budget were added meanwhile. The methods of `Switch` have moved, and not gone:
the largest types are now `learning.Learner` with 91 and `paths.Selector` with 77 (`switch-components.md`). `replica`, `readiness`, `pressure`, `durability` and `linkstate` own their state, and the rest of `Reflector` is still one type.
