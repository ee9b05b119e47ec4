# When a VNI is free

## Problem

In 0.4 a removal succeeded on two disks. Only `add-subnet` and `create` checked the switches, and by inference: "reachable for 1 s". Testers (models) showed four leaks.

| history | why |
|---|---|
| The VNI is reused as a bridged segment behind a cut-off switch or a partition: 20 of 20 pings | no call that could be refused |
| The same, towards the new VM | the checks of senders looked only at the source |
| A reflector is paused during the removal, and later takes the `add-subnet` | it dated the loss of the switch by when it noticed it |
| A reflector is stopped during the reuse, and its site restarts in a partition | only switches were checked, and they store nothing |

## Options

| option | result |
|---|---|
| A port is bound to its network at the attach | prototyped: a VM that restarts behind a cut-off switch gets 0 of 20 replies instead of 20, and 26 of 200 routed seeds break promise 5. Frames towards the new VM still leak |
| The removal waits, by the inference of 0.4 | prototyped: it keeps the last two leaks |
| Each node reports a digest of its removals | not built. Digests are never equal while removals go on |
| The answers live in the calling reflector's memory | not built. `add-subnet` at another reflector, or after a restart, must ask again, so any dead switch would block every VNI that was ever released |
| One watermark, "every removal up to this sequence is everywhere" | not built. Sequences of different keys have no order that a reflector can know to be complete |
| **Markers in two rounds, and a replicated confirmation per removal** | chosen |

A marker follows the records on its connection, so its answer covers the whole table, and concurrent calls share a round. Nothing depends on a clock.

One round is not enough. A switch answers, restarts, takes the table of a reflector that still lacks the removal, and is cut off. So a switch's answer counts only if it was asked after every reflector had synced.

No disk has the attachments, so after a restart of all reflectors only a switch's own reflectors know that it exists. Each report therefore names its configured switches.

The tombstone of a network has no name. A `delete` that finds no network waits for every deletion without a confirmation; otherwise the repetition of a failed call would succeed at once.

## What it deleted

The checks of senders: a datagram, a queue and a rate limit in each switch. They dropped the packets of a VM that no switch in reach knew, against promise 5. That scenario, `no-switch-confirms-the-sender`, now passes.

## The check

`sim.TestReusedVNILeaksNothing` passes one VNI among two networks and a bridged tenant, with equal MACs and IPs, under kills, pauses and partitions. 10,000 fresh seeds had no leak, with 4.1 million routed frames and 28,559 refused calls.
Its first version let the mutant `removal-awaits-no-switch` survive: it cut off one switch at a time, and the rack then used the other. It now also takes all switches of a rack.
After a bridged tenant it waits for paused nodes, because no call does, and their sockets may hold that tenant's frames.

## Costs

`remove-subnet` with 3 reflectors and 4 switches on one host, as the median of 30 calls in three alternating runs:

| | 0.4 | now, with the vote |
|---|---|---|
| every node runs | 2.9, 3.5, 2.7 ms | 11.3, 10.5, 10.7 ms |
| a switch is dead | | fails after 1.02 s, or succeeds after 1.03 s with `--force` |

- A removal takes two round trips to the farthest switch, and a sync on every reflector.
- With a dead switch or reflector it fails after 1 s until that is back or retired, and `--force` takes that 1 s too. Among 1,500 switches a teardown will often need it.
- After a forced removal a running cut-off switch routes for any VM in the VNI, where 0.4 refused some senders.
- Two messages, and a record of a fifth kind per removal, which 0.4 cannot read. Removals in a store of 0.4 are confirmed in the background.
- A reflector that returns with an old disk can still serve a removed subnet in a partition.
