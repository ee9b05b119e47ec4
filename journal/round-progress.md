# Rounds that keep their progress

## Problem

`evpn lab chaos --switches 50 --duration 30s` missed deadlines in 20 of 204 seeds on real processes, and the default distribution in about 30 of 100,000 once a restarted reflector had to answer joins after 5 s.
`evpn lab sim --switches 50 --duration 30s` draws the same scenarios, at about 12 s of CPU each. A temporary build logged each tracker's state at every change, and a script printed that of the late switch and its
reflectors at the violation. Almost all late joins had one of two shapes:

| shape | cause |
|---|---|
| a first round never ends | Each skip started the round again, and the new attempt waited `recovery_timeout` for whatever had failed meanwhile, although it had been flushed. Every receiver of a marker waited likewise before it answered |
| a complete reflector stops answering | A returning source started a whole round for the present instant, which waited for every unrelated failure |

The broken invariant: a source that has been flushed since the loss of state is never needed again.

## Options

| option | result |
|---|---|
| Never suspend completeness when a source returns | Rejected on paper. An empty reflector's join would lack the addresses that a returning site's switches have, 250 ms after they became reachable |
| Flood each reflector's contacts as link state, and compute the last chain to each node | Exact, but a second protocol beside the markers, and outside the explorer |
| A round every 500 ms, so that a starting switch finds one finished | Each MarkerAck flushes relays and offers, which undoes their batching. It also misses a failure 200 ms after a start |
| **Answers omit silent sources and state when they are due; only the origin waits** | Chosen. With timeouts as free choices it is the old protocol plus standing answers, so the explorer covers it |

## What each change gained

The rates are from fresh seeds. The checker was narrowed and other work landed between the rows, so the last column is the better evidence.

| change | default, per 100,000 | 50 switches | `dense` | its own saved failures |
|---|---|---|---|---|
| none | 30 (6 of 20,000) | 27 of 240 | 98 of 1,000 | |
| standing answers, the marker's age, and a round for the returning reflector alone | | | | 7 of 13 chaos seeds and 3 of 5 default seeds pass |
| a join asks the feed that covers an absent reflector, and waits no second timeout | 13 | 23 of 480 | 101 of 3,000 | one scenario from 9 of 40 seeds to 0 |
| a standby feed's view counts while the active one has none | | | | 4 of 4 late withdrawals of that shape |
| provisional Readiness, and no special rule for a peer that has replied | 39, of which 27 are the next two rows | 15 of 720 | 79 of 3,000 | 22 `dense` seeds of the returning shape to 4 |
| without reflectors, redirect only to a sibling that has answered | | | | with the next row, 28 late withdrawals to 1 |
| no frame on a failed own link while a reflector still answers | | | | `adjacency-on-slow-path` from 58 of 100 seeds to 0 |
| a link whose reflector recovers ranks above a cut-off one | | | | 5 of 5 late moves of unmanaged VMs |
| a round covers the switch's start, not its own | | | | not measured by itself |
| all of these | 23 | 41 of 816 | 100 of 4,080 | real processes: 2 of 102, from 20 of 204 |
| a later stamp shows that datagram numbers have wrapped | 19 | 28 of 816 | 78 of 4,080 | 3 of 3. Sessions now outlast a pause, and after one of 7 s a full socket hid 128 numbers. Real processes: 1 of 102 |

The goals were 6 in 100,000 and no failing seed of 100 on real processes. Neither is met. On real processes, at most two labs ran at a time on 8 cores:

| seeds | missed deadlines | passed with excuse 5 or 6 |
|---|---|---|
| 93000 to 93059, after provisional Readiness | 93002, 93014, 93050, 93054: late moves | 7 seeds |
| 94000 to 94101, before the last row | 94058, 94063: late withdrawals | 19 seeds |
| 95000 to 95101 | 95005: a late failover, not examined | 95013, 95025, 95030, 95035, 95043, 95049, 95052, 95059, 95060, 95081, 95092 |

## What failed

- **Forwarded rounds that start new attempts.** A marker is now sent after 250 ms of silence, in the middle of a cold start. Each stale forwarded round asked every reflector that connected, and those did the same:
  32 reflectors did not start in 10 minutes of simulation. A receiver now answers *aborted*, and only the origin repeats. The test takes 6 s.
- **Counting a reflector's own absence from before the round.** It gave one wrong answer in 60,000 seeds: the starting switch had had a chain through another reflector. The absence counts only from the round's start
  (`start-after-own-reflector-returns.yaml`).
- **Treating a peer that has replied once as lossy until its skip.** A reflector that was killed again during its handshake then blocked joins for 3 s. The answer's time until the skip already carries that evidence.
- **Requiring an answer only with two other siblings.** Half of those frames were steered off the egress's own slow link, so that link counts as a choice too.

## What is left

| situation | why |
|---|---|
| A switch has started through one reflector, which fails before the others have proven themselves complete for it | Only the failed one knows whether they lack a record that the switch held before. Item 1 requires the wait, and the deadline forbids it. A record of the switch's own on disk would decide it |
| A reflector restarts again and again, for about 200 ms each time | Each life is a chain to its switches, too short to flush them. Knowing that others have flushed those switches would end the wait, but needs their lists in the answers |
| A switch reaches a complete reflector and a recovering one, which do not reach each other (`journal/open/route-lost-during-join.yaml`) | The second one's timeout is awaited. A scoped round that omits silent sources would do. It was not built |
| A reflector discards its table after it has served | It recovers again, and the checker gives it no new 5 s |
| The only relay is a switch without racks | Switches learn each other's endpoints from attachments |
