# Why the fabric collapsed on real machines, and what ended it

Every figure is from one start of the reference fabric on 12 VMs of 8 cores, 10 to 80 ms apart, read on one host (2 reflectors, 125 switches).

## Problem

The fabric never started there (`real-machines.md`). Sessions closed by the hundred per second from the announcing on. The earlier guesses
(the network, priorities, more hosts) were all wrong, and all had been made without asking what a stalled reflector was doing.

## What was tried, in order

| change | closures at the host's reflectors | startup |
|---|---|---|
| none | 2,157 in 57 s | never |
| BFD Down suspends a session instead of closing it | 2,889 in 57 s, and 6,323 suspensions at both ends | never |
| also the two windows below, and the two exceptions for stalled streams | 25 in 48 s, all in the first 9 s; 192 suspensions | 96 s in the next run, which kept every promise |

**Suspension alone gained nothing.** I had assumed that a false detection was the trigger and the resynchronization the amplifier. With that amplifier gone the
collapse was unchanged, so there was another.

**A watchdog found it in one run.** A goroutine dumped the event loop's stack whenever it had not flushed for 100 ms. Nearly every dump was in `replicate`, and so was 34 to 52% of the reflectors' CPU time.
When a replica was slow for 1 s, every waiting group was looked up again and sent to the next replica, in one pass. Meanwhile each switch resent every unacknowledged batch to all three
reflectors, and each copy became another group. The pass took longer than BFD's detection time, which made this reflector a slow replica for others.

On one host this had been hidden by "no retries while the run queue is long". Eight cores with a run queue of 10 to 20 are below that threshold.

**The fix bounds the work instead of sensing the load.** A reflector has at most 8,192 claims waiting for replicas. A switch resends only its oldest 64 routes, with one backoff for all. The two were not measured apart.
An earlier attempt (d1cc673) had limited requests by the replica's socket backlog, which a retry to the next replica bypasses.

## Closing a stalled stream

A stream with outstanding bytes and no progress for 250 ms is closed, because TCP's backoff outlasts packet loss. On the first start with that rule, 354 sessions of one host closed within 9 s:
a reflector with 200 readable sockets reaches each only every few hundred milliseconds, while it reads BFD first. The rule now waits until a poll has returned every readable socket, and for 2 s
if more than 32 KB are outstanding. That left 19.

## Suspension

It stays although it was not the cure: a stall of a few hundred milliseconds is common on these VMs (up to 2.4 of 8 cores stolen), and a new session costs a 700 KB attachment table, an upload and digests.

| design | why not |
|---|---|
| Each end sends one `Resumed` when its BFD is up again, and waits for the other's | Built first. The ends do not see the same failures: one can fail from Up while the other is still in Init. 160 of 2,000 simulator seeds never converged. Request and answer are independent per direction |
| A reflector keeps feeding a suspended switch | In a one-way partition the cut-off switch then changes its table: 7 of 1,000 seeds had `isolated_drops` |
| Resuming over a new TCP connection from a byte offset | Not built. It would also make a long partition cheap, but replays routes that a cut-off switch wrote |

A switch that loses its last reflector with unacknowledged routes closes its suspended sessions, so that those routes are discarded.
A reflector does not acknowledge alone while a reflector is merely suspended. That longer wait exposed an older fault: while an advertisement was unacknowledged,
the announcement of the VM's return from another rack was ignored.
