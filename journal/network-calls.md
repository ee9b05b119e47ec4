# Network calls are one sequence

## The problem

In 0.4 each reflector decided a call from its own table, and returned once two disks had the record. Testers (models) showed, with no fault:

| history | result |
|---|---|
| `delete`, then `create` at a reflector 150 ms away | both exit 0 and the network is gone, in 27% of the pairs |
| two simultaneous claims of one VNI | both succeed in 8% to 31% of the rounds, and nobody routes it |

With faults, a call was confirmed on one disk or on none, and a backup omitted confirmed networks. A call that checks uniqueness needs consensus; the
tables, which only merge, cannot give it.

## Options

A reviewer (a model) ran the first four in an abstract model. The counts are violations in 3,000 random schedules.

| option | result |
|---|---|
| Reserve at a majority, then write | 5: a failed call leaves its record on a minority, and replication spreads it |
| Paxos; an empty disk catches up from a majority | 7: the majority can lack what the lost disk had |
| Paxos among the configured reflectors | 558 when 3 grow to 5, and 2,933 when one grows to two |
| **Paxos on one register; a reflector votes once every member has shown it the same set** | 0. Chosen |
| etcd's Raft | not built: a follower must not lose its log, which is a supported fault here, and nothing overrides a quorum as `retire` must |

## Decisions within it

**The value is the table plus a proposal.** No message carries the table. Each follows its sender's definitions on the session instead, and is stored with them.
A record enters a table only once it is chosen, so a failed call leaves nothing for replication to spread. Plans run on the real table, in a trial that is rolled back in the same step.
A second table for them would have held the indexes of 125,000 records twice.

**A promise carries its sender's calls.** I considered three ways to serve calls at many reflectors at once.

| way | why not |
|---|---|
| Each reflector runs rounds for its own calls | reasoned: 48 reflectors need 48 rounds of 200 to 300 ms in a row, before any collision |
| Forward calls to the lowest router ID | reasoned: a paused one executes a forwarded `delete` minutes later, after its repetition and a new `create` have succeeded |
| **Offer them with each promise** | chosen. An offer is tied to a ballot, so it dies with that round. 1,000 calls at 1, 6 or 48 of 48 members take 1.0 to 1.1 s of simulated time |

A call is offered for 20 s at most, by the reflector's own clock, so a pause of its origin does not prolong it. One round plans 256 calls, which takes 2.6 ms beside 25,000 networks (`BenchmarkPlanRound`).

A round proceeds at a quorum, so a busy majority would starve a distant origin. A promise that comes too late therefore makes the next round wait for that member, for at most 500 ms.

**A call takes effect at most once.** A round that fails may still be adopted. Planning its calls again would create a network a second time, after another client has seen and deleted the first.
Looking for the call's record in the table is ambiguous once a later call has overwritten the key. So the register holds one receipt per origin, with the results of its last batch.

**Success needs two tables, not only a quorum's proposal.** Otherwise the loss of the proposer together with the quorum would leave a confirmed network out of every table. It costs a third round trip,
to the nearest reflector of another site, outside the round. The request for it follows the definitions as a vote does, and has no records of its own that a backlog could skip.

**Half of the members with the lowest router ID are a quorum,** so two sites of two reflectors survive the loss of one particular site. One of two is not: it would commit calls that cannot succeed.

**A backup runs an empty round,** except at one of two voters, whose table has every call that has succeeded.

## What failed

- The votes were first a file beside the database, so that 0.4 could still open the store. On a 16 MB disk Pebble's preallocated log takes every free block: the file got `ENOSPC`, and failed the whole store.
  They are now a key, which also saves two fsyncs per vote. A restored backup ignores it.
- The random test found a member that never became a voter: its peer had changed its set and back, and dropped an unsent answer. A query now lasts as long as its session.
- It also lost a call when a single reflector grew to two, and lost its disk before any round of the two. That call had one disk, as promised for one reflector.

## Checks

`voting.TestRandomSchedulesAreLinearizable` runs the real state machine with 1 to 5 members, restarts, stalled and empty disks, lost sessions, canceled calls, and member sets that grow, shrink and flip back.
It requires one sequence, real-time order, at most one effect per call, and that every call ends after the faults. 15,000 schedules with 250,000 calls pass.
Of 18 mutants, one per condition, it caught 11 reliably in its 1,500 default schedules. The others need rarer histories, and have a directed test each.

`networks/concurrent_calls_are_linearizable` gives Porcupine the history of 8 clients on real processes, under kills, pauses, partitions, empty disks, `config apply` and `retire`.
About 6,700 calls pass, of which 19 had no result. With 0.4 the third group of calls fails, and 6 VNIs end with two claims.

## Costs

One run each of `evpn lab run`, when a batch still had 128 calls, with one reflector per site, 10 ms within a region and 150 ms between any two, 20 moves a second, and stores in memory. The nodes and the 1,000 client threads shared 4 cores.

| reflectors | one call, median (0.4) | 1,000 at once, at all reflectors / at one (0.4) | p99 of a move without calls / with them (0.4) |
|---|---|---|---|
| 2 | 481 ms (174) | 2.0 / 3.1 s (0.7 / 0.7) | not run / 77 ms (87) |
| 6 | 482 ms | 2.3 / 3.1 s | 77 / 81 ms |
| 24 | 395 ms (16) | 2.8 / 3.3 s (1.6 / 1.3) | 79 / 189 ms (376) |
| 48 | 413 ms (48) | 6.4 / 4.6 s (4.7 / 5.1) | 97 / 657 ms (1,267) |

With 256 calls in a batch, and no second relay of a record that went ahead of a vote, the bursts took 2.2 / 2.1 s with 2 reflectors, 3.2 / 2.2 s with 24 and 5.0 / 3.7 s with 48. The p99 of a move was 83, 199 and 523 ms.

A later build on 3 cores, with 50 moves a second, two switches per reflector, and three bursts of 1,000 `create` at all reflectors:

| reflectors | one call, median | bursts, s | p99 of a move without / with them | late moves | cores without / with them |
|---|---|---|---|---|---|
| 2 | 484 ms | 1.8, 1.8, 1.8 | not run / 77 ms | 0 | not run / 0.4 |
| 24 | 386 ms | 2.1, 2.1, 2.4 | 83 / 131 ms | 0 | 1.0 / 1.3 |
| 48 | 466 ms | 10.0, 8.6, 6.7 | 208 / 1,601 ms | 77 of 2,250 | 2.65 / 2.75, which is saturated |

A call takes two round trips to the quorum and one to the nearest other site; the rest is the polling of its handler. With 24 and 48 the bursts saturate the 4 cores, in 0.4 too, because every reflector relays each record to every other.
A profiled reflector of the 48 used 1.1 s of CPU in the whole 30 s, with 2,015 calls, so one with a machine of its own should delay no move. That was not measured.

| failure | calls |
|---|---|
| less than half of the reflectors, or half without the lowest router ID | continue, at the others |
| one of two reflectors; the minority side of a partition; a reflector whose disk fails | fail there with `not_ready` after 20 s. In 0.4 they succeeded |
| any reflector, during the first start, the upgrade or a change of the mesh | fail until it is back or retired |
| any reflector, while another has lost its disk | the latter does not vote |

Addresses, moves, forwarding and the use of networks need no quorum. Sessions gain one message, and the store one key.

**Not covered:** a disk that is rolled back while its reflector is stopped has forgotten its votes (44 violations in the model). It votes only after it has the tables of the reflectors in reach, which leaves the case that those with the call are all away.
That, a restore, a store of 0.4, and the removal of reflectors that keep running can still cause a conflict, so its detection stays.
