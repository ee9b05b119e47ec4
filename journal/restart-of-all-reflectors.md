# The restart of all reflectors

## Problem

`scenarios/reflector-outages.yaml` had 3,000 to 9,600 late moves, of up to 10 s. A restarted reflector must relay moves 2 s after its start and answer joins after 5 s, each within the deadline of 1 s.
With empty disks the reflectors served after 6.1 to 7.9 s. The scoped rounds, which should answer joins earlier, ended only with the whole load. With either kind of disk the mesh came up too late for the moves.

A temporary build logged each reflector's sessions, pulls and rounds four times a second, and `perf` sampled all processes. The profile was flat. The log explained nearly everything.

## Where the time goes

One host of 32 cores, 24 reflectors, 1,500 switches, 1.8 million addresses and 400 moves/s. Seconds from a reflector's start with an empty disk: half, 90% and the last of the 24, to within the log's 0.25 s.

| phase | before | after |
|---|---|---|
| every switch has a session | 0.5 at one reflector | 1.1, 1.3, 1.4 |
| the mesh is complete | 2.7, 3.1, 3.3 | 0.8, 1.1, 1.1 |
| every switch has offered its tables | 4.2, 5.1, 6.2 | 1.8, 1.9, 2.1 |
| the first scoped round has ended | with the load | 3.2, 3.4, 3.6 |
| the table is loaded | 6.3, 6.8, 7.0 | 3.6, 4.0, 4.1 |
| the reflector serves | 7.6, 7.7, 7.7 | 4.4, 4.5, 4.5 |
| its CPU time until then | 3.9 s | 2.4 s |
| with its disk: the mesh is complete; it serves | 2.9 at one; 3.6, 3.7, 4.0 | 1.4, 1.5, 1.6; 2.7, 2.7, 2.8 |
| moves: median; p99 | 70 ms; 9.5 s | 60 ms; 0.29 s |
| late moves | 7,274 | 0 |

**The columns are not a fair pair.** Builds and simulations took cores from the first run, and hardly any from the second. The former code served after 6.1 s on an idle host, with 3,110 late moves. CPU time is the better comparison.

- **The limit** is about 1.3 s. Decoding and merging 1.8 million records takes 1.15 s of a core in this profile, the lab's history included, and the 24 reflectors would share the 22 cores that switches and racks leave.
- **Up to the 90%** the host has no idle core, and 200 to 1,100 runnable threads. A reflector computes for 54% of the time, and waits for a core for the rest. Nothing waits for a disk or for the network.
  Switches use 13 cores instead of 7.5, mostly in the first 1.3 s, for their new sessions.
- **The last ones** have the switches that import most, or shared their core. Every round needs every reflector, so all serve within 0.1 s of each other.

## What each change gained

The full-size runs are single ones on a shared host, so each row has the figure that the change acts on.

| observation | change | result |
|---|---|---|
| A refused dial waited for the host's slack, up to 0.9 s. Each step of a handshake then waited for a lap over 187 switches that were opening their sessions | A reflector redials another without slack. While the loop is behind, the first read of a stream takes 4 KiB, and the rest waits for the bulk rounds | The mesh is complete after 1.3 s instead of 2.7. The redial alone gained nothing with 6 reflectors |
| A step of the restoration took 60 to 390 ms, and the handshakes got the time between | A step restores 16,384 records, or 1,024 while input is unread | With disks, the mesh is complete after 1.4 s instead of 2.8, and no move is late |
| **The early mesh made it worse.** The reflectors offered each other tables of a few routes, and those requests were answered when the tables were whole | A first session that replays the whole log is offered only what the log omits | Bulk records from the mesh: 4.7 million, then 0.1 to 0.4 million. Finer comparisons landed in between |
| Each reflector held 215,000 pulls, one per switch and tenant segment. Their map, its scan at every step, and its garbage took a sixth of the CPU time | The offers of switches wait in the backlog, from which a scope takes its own. Rounds test first what they last waited for | At most 12,000 pulls. With the next row, 2.8 s of CPU time became 2.4 |
| A switch answers in order, and the first requests were for the largest tables. A scope's request to the same switch waited for up to 2 s | Large tables are requested last, and a scope from a switch that owes no answer | The first scoped round ends before the load, not with it. The choice of the switch alone did not do that, because each switch's own differing offer needs a request |
| The collector ran about ten times while the heap grew from 4 MB, and took 14% of the first 2.4 s | A reflector first collects at 32 MB | not measured alone |
| On a slow reflector the window of 131,072 records held 2 s of merging, ahead of routes and of the answers to markers | A recovery starts with 16,384, and grows to 250 ms of the highest merge rate that it has seen | In a simulator that charges CPU time, 8 reflectors and 150,000 addresses at a 27th of the speed: 147 to 250 late moves of up to 8.9 s, then 34 to 38 of up to 1.7 s (three seeds). At a 20th both pass, where release 0.4 had 680. At a 36th both have over 600 |

A window of the *mean* rate times a fixed time was rejected on paper: it shrinks for ever once the round trip exceeds that time, as on a saturated host.

## The first scoped round precedes the load

On another quiet 32-core guest, ca18f48e still had 3,069 and 9,089 late moves after the empty restart, and recovered after 6.2 to 7.7 s. The joins of the outage are due after 6 s, and ended with the load.
The scope is a tenth of the table, but each reflector had 130,000 other records in flight while it still waited for the offers of its slowest switches.

An empty reflector with waiting joins now takes nothing from its backlogs until its first scoped round has ended, for at most 4 s, and not while a source is out of reach.
16 reflectors, 384 switches and 900,000 addresses on 12 cores; six restarts of one lab, in the order A, B, B, A, A, B. Seconds until the last reflector:

| | before | after |
|---|---|---|
| every switch has offered its tables | 1.62, 1.27, 1.64 | 1.07, 1.03, 1.13 |
| the first scoped round has ended | 1.89, 1.38, 1.86 | 1.16, 1.09, 1.28 |
| it serves | 2.61, 1.94, 2.54 | 2.29, 2.07, 2.39 |
| the same round with 440 switches, while other work halved the cores' speed; a prototype | 3.8, 6.6, 5.2 | 4.4, 3.9 |

Holding the load also for every later scope's requests made it 0.5 to 1.1 s longer, and no move faster. On the slowed cores moves were still late with the change: the mesh took up to 3 s to open, and single switches got no core for 2 s.

**At full size the scenario still fails.** a234c902, which also [collects garbage later](restart-of-a-site.md), had 635 and 512 late moves on the seeds on which ca18f48e had 9,089 and 3,069, on another guest.
The slowest took 4.0 and 9.5 s, and the empty restart's recovery 8.7 and 6.5 s instead of 7.7 and 6.2. The examples are now 1 s after the *pause* of all reflectors, whose recovery takes 1.1 s against 0.6 in 0.4. That was not traced.

## Costs

A recovery can take one more round trip while its window grows. A small reflector's heap can reach 32 MB before its first collection. A stream needs one more `read` for over 4 KiB while the loop is behind.

## What stands in the way

The host's cores. The per-record path is flat: the index by rack 11% of a loading reflector, the lab's history 7%, the merge 6%, admission 4% and decoding 3%.
The first scoped round holds the joins of the whole outage, about 550 tenant segments, and needs the slowest reflector. It still takes three quarters of the load.
