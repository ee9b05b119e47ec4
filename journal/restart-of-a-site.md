# The restart of a site

## Problem

In `scenarios/site-outages.yaml` a restarted site (2 reflectors and 125 switches) forwarded after 6.3 to 12 s. The goal is 2 s. On a scaled fabric it now takes 1.9 to 3.0 s instead of 3.6 to 4.6. **The goal is not reached.**

## Method

4 sites of 125 switches, 600,000 addresses, 60 ms between sites and 150 moves/s, on 12 cores of a host whose other 20 were busy. A switch holds about 350,000 records, half as many as at full size, and a site's records per core are the same.
The speed of those cores varied by a factor of two with the other work. One lab restarted the site six times, and a temporary build chose its variant at each start, and logged each phase with its CPU time.
Plain alternation was biased: the reflectors opened their stores 0.2 to 0.4 s later in every second restart, whatever the variant. The later runs have the order A, B, B, A, A, B.

## Where the time goes

Seconds from the restart: half, 90% and the last. One restart before the changes below, on a quiet minute. CPU time is that of the restarted switches since their start.

| phase | time | CPU, core-seconds | limit | what it waits for |
|---|---|---|---|---|
| a switch's loop runs | 0.30, 0.52, 0.86 | 1.9 | 0.2 | a core: 127 processes start at once |
| it raises its links | 0.76, 1.02, 1.20 | 3.2 | 0.4 | a core, and four round trips to the reflector of another site |
| the reflectors have read their stores | 1.16 | | 0.3 | a core, and the 375 handshakes. They compute for half of the time |
| they serve | 1.37 | | 0.5 | three round trips: offers, differences, markers |
| a switch has a complete reflector | 1.48, 1.60, 1.77 | 5.4 | 0.6 | the row above. No other reflector may answer before those two are flushed |
| it passes a packet into a rack | 1.75, 2.29, 3.25 | | 0.5 | not traced; it needs no table |
| **it passes one out of a rack** | **2.34, 3.25, 3.59** | | 0.9 | its join, behind those of the other switches at the site's reflectors |
| it has every table, the large ones partial | 3.76, 3.99, 4.08 | 17.4 | 2.3 | a core, and the same two reflectors |
| its fills have ended | 6.02, 6.21, 6.27 | 27.8 | 4.0 | the rate of fills, by design |

- **The limit** is the round trips, plus the measured CPU time spread over the 7 cores that the other sites leave. That of a packet counts only the tables that frames wait for.
- **Up to the 90%** about 1 core of 12 is idle. The restarted switches use 5, the other switches 2.5, the reflectors 3 and the rack processes 1. Nothing waits for a disk.
- **The profile of a starting switch is flat:** merging 19%, garbage collection 17%, installing the tables 11%, of which the lab's history is half, and datagrams 10%.
- **The last ones** had their urgent joins at the site's own reflectors. A switch has 50 to 150 tenant segments that frames wait for by then, mostly large ones. The reflector of another site answered half of them within 0.2 to 0.3 s, and an own one within 0.8 to 1.9 s.

## What each change gained

| change | before | after |
|---|---|---|
| A switch first collects garbage at 32 MB and a reflector at 128 MB, and the first release of memory comes 5 s later | CPU time until the table 17.4, 19.6, 18.2; the last table after 4.08, 4.67, 4.48 s; `forwarding_s` 3.59, 4.60, 3.93 | 13.9, 15.6, 15.5; 3.66, 4.26, 3.79 s; 3.40, 4.13, 3.57 |
| The joins that frames wait for are asked oldest first, and ahead of all others. They were in the hashed order of the rest, and the busiest flows are the oldest | from the first complete reflector to the last switch's packet out of a rack: 2.0, 2.5, 2.1 s in the run above | 1.1, 1.0, 0.9 s, in another run |
| Each reflector gets 4 of them, and one more per two answers. All went to the best reflector, which is one of the site's own | 1.1, 1.0, 0.9 s; `forwarding_s` 2.67, 2.17, 2.14 | 0.5, 0.6, 0.5 s; 1.92, 3.05, 2.27 |

With all three, the last packet out of a rack passed after 1.92, 2.04 and 2.07 s. The two higher values of `forwarding_s` are packets into a rack, whose tail I did not trace.
The probe flows are among the oldest, so the order favors that figure. But 90% of all such joins ended within 0.6 to 0.8 s, against 1.5 to 2.0 s in a run of the former code.
The joins that a frame asks for later wait longer for the window: 0.2 to 0.3 s at the median, instead of 0.03 to 0.13.
The later collection costs a starting switch up to 30 MB more, until its allocations have ended.

**The whole scenario at this size,** with a partition of 15 s, 20 paused switches and 333 silent links before the restart, had no violation in three new seeds. `forwarding_s` was 1.80, 2.29 and 2.07. The full size has not run with the last two changes.

## What failed

**A class of their own for the joins that frames wait for** at the reflector ([patch](ablations/short-joins-first.patch), before the last two changes). I took the tail for an order: a reflector finishes a few switches before it starts on the next.
In nine restarts each, the last switch forwarded 1.0 to 3.0 s after the first complete reflector with it, and 1.4 to 3.8 s without; the medians were 1.9 and 1.8. The site's reflectors are simply full, with 0.5 cores each.

## What stands in the way

The first complete reflector comes after 1.5 s on these cores, and at full size its store is three times as large. Until then no design that keeps the rule of a [starting switch](../docs/protocol/recovery.md#recovery) can forward out of a rack.
Staging the tables from another site's reflector meanwhile would overlap the two halves. It was not built, because the host has no idle core in either.

**VMs that arrive during the outage are learned late on a saturated host.** With 11 of 12 cores in use and a restart every 13 s, some were not announced 10 s after the last restart, and 4 s after the tables were complete. Their switches had not joined
their tenant segments, which the checker counted as 1,388 `final_mismatches`. The history was not kept. That they waited behind the rack processes' announcements of all VMs is a guess.

## The cold start is slower than 0.4's

The same fabric, three alternating pairs. Only the last phase differs:

| | start, s | synchronization, s | its CPU time in switches, core-seconds |
|---|---|---|---|
| 2e9e2cc1 | 14.4, 14.5, 15.6 | 6.5, 6.1, 7.2 | 47, 45, 53 |
| ddc5869e | 16.4, 18.8, 20.2 | 8.4, 10.8, 11.4 | 67, 77, 82 |

In 7 s of the first pair's profiles, the switches had 48 and 59 core-seconds. `NoteRouteIP` took 7.9 of those, garbage collection 2.7 more than before, and the filters of IPs about 2.
Since 023df1ec each record that a repair adds to a complete table [looks up the former owner of its IP](ip-owner-function.md). Half of that time is scans of whole tables after a false positive of [the filter](ip-index-memory.md).
It is not repaired. The lookup is what corrects the guests' caches after a partition, and an index for the duration of a repair would cost each switch 6 bytes a record for over a minute.
