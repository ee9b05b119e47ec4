# One tenant's burst of new addresses

## Problem

A reflector stops streaming new addresses past a rate, because a cold start would otherwise merge a billion records in random order (`overload.md`). One bucket served all tenants,
so a rack that booted 60,000 VMs delayed everybody's new VMs until it had finished. `TestBurstDoesNotDelayAnotherTenant` showed three separate causes:

1. The bucket was empty for everybody. A quiet rack had a reserve of 6 addresses, which 50 new VMs exceed.
2. The reflector held all requests of the burst's switches, also the join that another tenant's VM needs.
3. The rack sent its urgent announcements in the order of their deadlines, at 64 unmanaged VMs per ms.

The rate also ignored the fan-out. In `churn-8000.yaml`, 4 switches waited for offers at a rate that was chosen for 1,500, and 226,850 new addresses were late.

## Options

| option | verdict |
|---|---|
| Log everything, and pace the racks | The cold start would take 6 minutes at 5,000 a second |
| A fixed rate per tenant segment | It also throttles a tenant while the fabric is idle |
| Max-min fair shares of the rate | In a cold start it keeps logging 5,000 a second, which is the load that made the start collapse (`recovery-speed.md`) |
| **One bucket with two depths** | Chosen. A tenant segment or rack beyond its share may draw only the first half. It has the whole rate while nobody else needs it, and the others always find the second half. A cold start empties the bucket as before |
| Weigh each record by its subscribers | Not built. In a cold start the subscriptions follow the records, so the burst would be detected late. The number of configured peers is known beforehand |

The tenant segment's share is charged before the rack's, and a record beyond it costs the rack nothing. So a neighbor in the same rack is unaffected. A rack that boots VMs of many tenants exceeds its own share, and those are all offered.

Offers had waited for the end of the last burst of anybody. A cursor's offered count means that every tenant segment whose *last* unlogged change is at most that count has been offered.
So the count of 300 ms ago is a valid cursor too, and offers the tenant segments that have been quiet since, with no change on the wire.

## Result

The time until 50 new VMs of another tenant are on every switch, in the simulator, with the rate of a large fabric. The three batches follow each other, so before the change the first one that waited outlasted the burst.

| burst of 60,000 | before, worst batch, ms | after, worst batch, ms |
|---|---|---|
| managed, 20,000 a second | 2,272 | 7 |
| unmanaged, 20,000 a second | 3,157 | 21 |
| managed, at once | 505 | 10 |
| unmanaged, at once | 1,337 | 22 |

`churn-8000.yaml` passes under seeds 1 to 8, through the scaled rate alone.

What remains: the VMs of the burst itself reach remote switches only after it. A sustained rate above the limit is therefore up to 60 s late.

## Streaming the burst itself

20,000 creations a second by one tenant waited for the end of their burst. What makes a cold start expensive is that it touches every tenant segment, and joins them all. A burst in a few tenant segments shares cache lines and causes few joins.
So the tenant segments beyond their share now have a bucket of their own, with five times the common rate. A cold start still empties the common bucket in 0.2 s, through the many small tenant segments, and then nothing draws on the new one.
A rack beyond its share keeps the old rule, because its VMs belong to many tenants.

The log is also sized by time: a minute, in chunks, so that growing copies nothing. It stops at a quarter of the table, because a replay looks each record up, and a reconciliation of the whole table costs about as much.

**Two first versions failed.**

- A bucket of five times the *rate* streamed the whole cold start of `large-segment-joins.yaml`, which took 44 s instead of 17. Streaming slowed the racks to 23,000 addresses a second, just below it. The bucket is now seven times as deep, at the common rate.
- A log of a million changes sustained a collapse on a cluster with 6,000 switches. A replay is one step of the loop and looks each change up, so one returning reflector stalled the loop, every session failed, and each replayed in turn.
  Reflectors now get at most 65,536 changes as before, and switches 262,144 at a limited rate. A replay in bounded steps was not built: markers and answers rely on one flush sending every logged change.

The cold start of `large-segment-joins.yaml` then took 28 s on 4 cores, beside three other labs, against 15 to 19 s at d932909 in other runs. `log-overflow.yaml` had no violation, and recovered in 0.4 and 0.8 s.

## A streamed burst saturates one machine

`tenant-burst.yaml` creates 60,000 VMs in a tenant segment that all 1,500 switches import: 90 million merges into growing tables. Other tenants' moves then had a p99 of 11 s, and 4.1 million entries were missing 14 s after the burst. Two budgets had no share.

- **The racks' slots.** The burst gives each rack 20 changes, so it fills no window, and 24 processes admitted 24,000 changes at once. They queued ahead of every move in each node. The throttle starts only after late returns, and its turns are by rack.
- **The host's cores.** The reflector's bucket counted records, whatever they cost. Here one costs about 4 ms over all switches, of which the garbage of growing buckets is a quarter.

| option | verdict |
|---|---|
| A rate per tenant segment in the rack process | A fixed one throttles an idle fabric. One that follows the run queue stays at its minimum beside other work, and one that follows the returns reacts after 10,000 admissions |
| **A share of the process's slots, on a crowded host** | Chosen. It is self-clocking, so the burst's queue is bounded from the first sample of the run queue. Counting the slots anew every 50 ms replaces bookkeeping at each of the ways in which a slot ends |
| The share alone, with streaming | One run with 6 cores stolen: the burst was streamed at 3,500 a second, took 17 s, and left 5.1 million mismatches. No admission makes 90 million merges fit |
| **Stream beyond the share only with spare capacity** | Chosen as well. At 12 runnable threads per core the reflector offers the tenant segment instead. A fabric whose nodes have their own cores streams as before |
| Defer every burst again | `creation-burst.yaml` would then be late on a half idle machine |

The cost is a cliff: one sample of the run queue defers 3 s of a burst, and those creations appear only after its end.

**`creation-burst.yaml` was limited by the slots, not by the cores.** Its 3 s copy had 12,607 late changes on 14 of 32 cores. A slot lasts for one pause of the feed, 168 ms, so four processes with 1,024 slots carried 24,000 of its 40,000 changes a second.
Commit c3fd6fae gave a process 4,096 while its host was not crowded, and the results below have that. `evacuation-collapse.yaml` on 3 cores of a busy machine, one run each, recovered in 8.6 s before these changes, and in 6.7 s with them.

**That commit is reverted.** A host is idle while its reflectors are absent, so all 4,096 slots are full when they return. `reflector-outage-backlog.yaml`, on 3 cores each, with the builds of one seed running at the same time:

| build | seed | `recovery_s` | late failovers | late broadcasts |
|---|---|---|---|---|
| d48af563, before the shares | 8501, 8502 | 9.2, 10.4 | 0, 2 | 0, 0 |
| the parent of c3fd6fae | 8501 | 9.6 | 0 | 0 |
| c3fd6fae | 8501 | 12.8 | 15 | 2 |
| 10c68de0, with 4,096 | 8501, 8502 | 14.2, 16.7 | 18, 22 | 9, 25 |
| the same with 1,024 | 8501, 8502, 8502 | 10.6, 11.3, 11.1 | 0, 5, 5 | 0, 0, 0 |

The other side: in the black-box test, whose six rack processes take a burst, the slowest move of two overload seeds rose from 4.4 and 5.3 s to 7.8 and 11.7 s with 1,024 slots. Those runs did not alternate, and the later ones had a busier host (`blackbox-final-check.md`).

A failover that overload delays is worse than a late creation, so `creation-burst.yaml` is limited by the slots again. More slots only for racks that have had a reflector for some time were not tried.

### Results

Single runs on 32 cores. The first thresholds were 4 threads per core for the shares and 8 for the streaming. **That was a wrong guess:** I expected 200 switches to make a queue of at most 6, and samples beside light other work reached 10 to 16.

| thresholds | machine | `tenant-burst.yaml`: other tenants' moves, p50 / p99 / max ms | its `create_ms` p99 | `creation-burst.yaml`, late changes (`create_ms` p99) | its 3 s copy |
|---|---|---|---|---|---|
| 4 and 8 | nothing else | 97 / 920 / 1,292 | 10.1 s | 8 (763), 15,605 (2,152) | 14,848 (4,476), 10,416 (4,686) |
| 12 | shared with builds and other labs | 190 / 2,877 / 3,317 | 12.9 s | 0 (444), 0 (464), 6,984 (1,635) | 0 (293), 16,267 (1,676), 4,466 (1,576) |

The moves of the bursting tenant were left out of `move_ms` by a temporary patch. No run of `tenant-burst.yaml` had a final mismatch. **The chosen threshold has not run on a machine without other work.**
The slowest moves come with the reconciliation after the burst, and wait between the reflectors. That phase does not depend on the thresholds, and was as much slower in the second row as the burst itself.

In the one late run of `creation-burst.yaml` that was read, a reflector accepted routes 0.8 s after the other: each has one loop, for 120,000 routes and 8 million records a second.
The first run of the second row had 106 final mismatches, 14 false detections and no late change, just after a full-size lab had ended. Its examples were not kept. A link that was falsely down during the final checkpoint would explain it, which is not verified.
