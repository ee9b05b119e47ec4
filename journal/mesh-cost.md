# The cost of a mesh of 96 reflectors

## Problem

`scenarios/forty-eight-sites.yaml` did not start on 32 cores. Its mesh has 4,560 sessions, against 276 in the reference fabric. `two-level-mesh.md` explains why it stays a full mesh.

## What the profiles showed

`perf` on four reflectors during the cold start, on a host that other work shared, so the shares are good and the times are not.

| phase | share of a reflector | cause |
|---|---|---|
| sessions | 13% in `applyAttachment` | every reflector relayed each of 9,000 attachments to every other: 81 million merges |
| sessions | 5% in `linkstate.Update`, and 19% in the collector. With 6,000 switches, 20% and 25% | the union of the switches was merged list by list, at each Adjacency |
| announcing | 8% sending relays, 20% merging records | while any offer was pending, a flush sent all relays without asking for receipts, so each logged record crossed the mesh 95 times |
| announcing | 15% in offers, of which 8% in `hasHeld` | each reflector offered each other one the tenant segments of the records that both had from their origin |

Without those, the start still crawled at 4,400 addresses a second. That rate was the racks', not the reflectors'. On a saturated host a rack process makes one bulk step per 250 ms, and overdue BFD packets
had halved that step to its minimum of 8 datagrams: about 90 VMs a second. That is just below `CreationRate`, so each record was logged and sent to 600 switches on three feeds, which kept the host saturated.
The reference fabric usually passes that point before it saturates.

## Changes

| change | before | after |
|---|---|---|
| Receipts hold the changed ranges only, and an eager flush carries a request only once the deferred relay interval is half over | up to 10 exchanges a second per session, of R ranges each | about 160 a second per reflector |
| Relays wait for receipts during a burst too. Receipts also precede a Marker and a request, which make the peer flush | R copies of each logged record | 1 |
| An unlogged change that the peer's receipts cover is not offered. The replica of a Barrier gets the numbered change first, so that receipts can cover it | R² × segments comparisons per pause of a burst | none without a loss |
| Attachments flood a ring of router IDs, 8 neighbours wide. A reflector compares them again with each new neighbour | R relays of each per reflector | 8 |
| The switches' lists are merged as a tree | R × S | S log R |
| Other sites' clocks are sampled R/16 times less often | 48 requests a second per reflector, and 2,400 while the peers start | 8 and 400 |
| A feed's pause per switch, and the rate at which input is batched, scale with R/24 | with 16 active switches, a flush every 12 ms | every 42 ms |
| On a saturated host, the least bulk step is a 56th of the process's VMs | 90 VMs a second | about 50 s for any process |
| A rack that exceeds its reserve of logged creations stays charged for 15 s instead of 3 | the first 6 records of each turn were logged | |
| A fabric-wide burst defers its offers for up to 2 minutes instead of 1 | see the first run below | |
| On an overloaded host such a burst ends only after a further 3 × the slack of BFD, and a peer that the log has passed waits for that end | see the fifth and sixth runs | |

The columns are counted from the code. The changes were timed only in groups, because the full size needs a whole machine.

## Runs

One run each on an idle guest with 32 cores. A constant least step was tried first, as a multiple of one datagram per rack.

| build | reflectors | result |
|---|---|---|
| the first seven changes, least step × 1 | 96 | sessions after 15 s, then 37,000 addresses a second. At 60 s the offers became due, the switches took 20 cores, and the rate fell to 5,000. 1.65 million after 125 s |
| × 2, regions of 150 ms | 96 | 1.69 million after 62 s. The three racks of 20,000 VMs then crawled at 800 a second while the switches pulled: 1.74 million after 125 s |
| × 4 | 96 | worse: the switches began to pull after 40 s, and 1.28 million had arrived after 125 s |
| × 1, regions of 150 ms | 48 | started in 41 s. 17.1 cores without faults; move p50 121 ms, p99 133 |
| all but the last change, a 40th of the VMs, on a noisier host (56 s of steal time per run) | 96 | the switches began to pull 35 s into the announcing: 1.66 million after 125 s |
| the same, regions of 150 ms | 96 | they began after 20 s: 1.01 million after 125 s |
| the same, with the scenario's faults | 48 | started in 72 s. 24.9 cores, no wrong answer, 1 late withdrawal (678 ms), 4,428 false detections; those listed were of tunnels |
| all changes | 96 | no early pull: 1.74 million after 62 s. Then the switches pulled, and the last 55,000 made almost no progress until the run was stopped at 140 s |
| all changes, regions of 150 ms | 48 | started in 47 s. 18.1 cores in 12 s without faults; move p50 121 ms, p99 133 |
| all changes, the reference fabric without load | 24 | started in 37 s, against 33 s with the first build. 6.9 cores, against 6.5 |

The builds also differ by other features, so no row isolates a change. That a stall ended the burst early was inferred from the switches' CPU time, and not traced.

## What is open

**96 reflectors do not start on 32 cores.** A merge costs about 5 µs of a reflector's process, spread over the table, the store, the collector and the sockets, so 173 million take about 45 s of 20 cores. With 18 s for the sessions
and 20 s for the switches' tables, 90 s needs a start without any tail. The 55,000 that remain match the three racks of 20,000 VMs, which get the same turn as their process's small racks and so finish last. Why they
stop, and do not merely slow down, while the switches pull is not known. The next steps are a turn in proportion to a rack's backlog, and the counters of those racks' switches in that phase.

Since then a rack with four times the others' backlog has a turn in every step. One further run, on a host that other work had half taken, showed a stall of the same kind: in 60 s no rack got an ack, while each VM was probed five times
after expired leases, and the log passed the mesh's cursors 190 times. `cold-start-at-the-target.md` has the causes of such a run on many machines.

## Wrong guesses

- **That receipts were the main cost.** They grew with R³, but the profiles hardly show them. At 400 moves/s nearly every origin changes between two answers, so sending only changed ranges saves little by itself.
- **That a smaller lab shows the cold start.** With 34 or 48 reflectors on 4 cores the racks never reach `CreationRate`, which is absolute and grows as the peers get fewer. Those labs stay in the logged regime whatever is changed.
- **That a least step by the VMs could apply always.** It disabled the racks' congestion control, and `TestBulkSlowsDownWhileLinksAreOverdue` failed.

`TestClientThatStopsReadingDelaysNobody` began to fail through a shift of timing. The emulator counted the bytes in its delay line as sent although the receiver's window was closed, and a clock reply was in that line at every BFD packet.

## Bounds

A feed mask has 64 bits, but counts a switch's reflectors, which the configuration limits to 64. The mesh has no mask. An Adjacency lists up to 16,000 peers, and Receipts 2,300 origins; a further origin's changes are relayed.

## Liveness, not made cheaper

Mesh BFD is 200,000 datagrams a second at 96 reflectors, or about 2 cores by the cost of a datagram. Slower sessions beyond the ring's neighbours would save most of that. But a dead site's switches stay in use until every
reflector counts its session with that site as lagging, so this needs a new rule by which a neighbour's report starts a test. It was not built.

The idle reference fabric still takes 6.5 cores. Most of that is 30,000 wake-ups a second of the switches, one per BFD interval, at the cost in `wake-up-cost.md`. Fewer sessions remove datagrams, not wake-ups.
So 4 cores need an interval of about 100 ms, which doubles the detection time.

In a lab of 34 reflectors at 140 moves/s, each committed 15 times a second, which with its threads' scheduling was about a third of its CPU time. A longer `AwaitedCommitInterval` would trade the acknowledgement's delay for that.
