# Health reports

## Problem

An operator's trial found that the page and the metrics were wrong whenever the fabric was damaged.

| situation | shown | cause |
|---|---|---|
| a site is partitioned | the dead site alternates | the state of every switch and rack came from whichever reflector answered first |
| all reflectors are dead | every switch down, no racks | the same, with no reflector to ask |
| the server is stopped | green for 120 s | the page changed only when a request ended, and requests had no timeout |
| a node is dead at the start, or the lab is replaced | left out; never recovers | names and roles were read once |
| a switch restarts | withdrawals of 10 to 20 s | see below |
| a node is not settled | one sentence for every cause | `settled` was a conjunction of booleans |

## Where the state comes from

| option | for | against |
|---|---|---|
| one reflector per partition, and 32 sampled switches | few queries | nothing without a reflector; cannot tell a dead switch from a cut-off one, or see a switch's own problem |
| **every node's status, and one reflector per partition for the racks** | each claim comes from the node that knows; the page and the metrics share it | a query per node, so they are limited to 1,000 a second |

Only the second was built. `settled` is now defined as an empty list of typed reasons, so the two cannot disagree. A switch's reasons
also give the state of its links, which is why racks need no reflector. The reflectors' sessions give the partitions, and tell a dead node from an unreachable admin API.

A dead switch leaves its reflectors and rack processes unsettled, and a dead reflector over a hundred switches. The page drops a reason
whose peer is itself down, so that one fault is one row.

## Busy or stuck

24 switches at 400 moves/s, 30 observations a second apart, no fault:

| a node is degraded if | result |
|---|---|
| it is not settled | 741 of 990 node samples |
| it has had the same routine reason in every observation for 10 s | at least 3 switches in each of the last 20 observations |
| **that reason's count has not fallen for 10 s** | 0 of 990 |

The second rule was a wrong guess: I expected a busy switch to be idle in one sample of ten. With 17 routes a second that each wait for two fsyncs, it rarely is.
The same figure means that a wait for `settled` under load succeeds only because it polls every 50 ms.

## Withdrawal samples

A restarted switch must withdraw its links before it has fabric time, so it increments their old sequence numbers. Receivers read those
as times, and the sample was the link's uptime: 15 and 17 s in the simulator.

| option | |
|---|---|
| the switch uses its wall clock, or waits for fabric time | changes the protocol for a metric; a wrong clock would win, and waiting delays the withdrawal |
| sample only a reachable switch | its return and its withdrawal race |
| **no sample if the number rose by less than 1 µs** | an increment is then recognizable from the two records alone |

## Connections

1,536 mock nodes with mutual TLS and 80 ms per answer, `GOMAXPROCS=4` on a shared host, per refresh:

| | healthy | one site unreachable | CPU time |
|---|---|---|---|
| a connection per query | 0.81 to 0.84 s | 1.45 to 1.51 s | 2.4 to 2.7 s |
| **kept connections** | 0.73 to 0.74 s | 1.35 to 1.36 s | 0.6 to 0.8 s |

A kept connection proves nothing about reachability. Counting it as one made the first query after a fault wait for the full timeout instead of 600 ms.

The first refresh still needs every handshake: 1.3 s on two cores shared with the mocks, and 5.1 s on one, where some exceed their timeout and succeed at the next.
With the race detector on two cores, 1,200 still timed out after 30 s, because queries start at 3,200 a second whatever the CPU can complete.
Letting a handshake outlive its query should converge there. It was not built: a pending dial would also delay the return of a healed site.
Queries now [start only as fast as the CPU allows](bugs/queries-time-out-without-cpu.md).

## Names

A rack had three names on one page: `rack ID 2`, `rack 2` and, in faults, `rack-1`. It is now `rack 2`, as in the nodes' logs, the operator's commands and the report.
The `lab` commands keep `rack-1`, since that is what they accept.

## Double click

Disabling the button during the request is not enough, because the lab can answer between the two clicks. The second `link_down` then cut the rack's
new designated forwarder too. The page also ignores a click whose count exceeds one.

## What a second trial found

| situation | shown | repair |
|---|---|---|
| `config apply` removes a tenant segment that has VMs | `durable` and settled, without traffic | a refusal only answered an announcement, and an accepted VM makes none. The switch now sends one per address, and the rack announces again until it is accepted |
| a rack process has refused or failed VMs | nothing on the page, and `restart` waited for them | only reasons about links are left to the racks' elements |
| a starting switch awaits a dead reflector | "no reflector is synchronized" | it names that reflector |
| a reflector has two reasons about one lost peer | it seemed to lack a majority | peers are counted, not reasons |

I expected the addresses of a removed tenant segment to age out. They stay, because a timeout needs the rack's word that its probes went unanswered, and no probe reaches it.
The refusals are sent once, so a lost datagram leaves its VMs `durable` until their next announcement.

Freeing a query's slot after 8 ms instead of 20 was tried on `BenchmarkStatusOfReferenceFabric`: 1.62 to 1.68 s against 1.59 to 1.65 s on 8 cores, three alternating runs each. It stays at 20.
With the client and 2,314 servers on two cores, both report live nodes as silent.

## The page of 1,536 nodes at 37e916ca

With 1,536 mock nodes that use mutual TLS and answer after 80 ms, on two cores of an AMD EPYC VM that they share with the server
(`go test ./test -run TestPageOfReferenceSize -v`):

| request | healthy | one site unreachable | CPU time of `evpn web` |
|---|---|---|---|
| the first, with every TLS handshake | 1.3 s | | 1.3 s |
| a refresh of the page (slowest of two or three) | 0.72 s | 1.34 s | 0.3 s, and 21 ms in Chromium |
| a scrape (one run) | 0.87 s | 1.48 s | 0.5 s |

At aaaa885b, on four cores of a busier host, a scrape took up to 1.3 and 1.8 s, for 4.1 MiB. `docs/operations.md` has that table. The two were not run alternately.
